"""The scenario in which a station's clocks step forward twice, and are not corrected."""

import os
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    enable_faketime,
    get_doctor_line,
    read_body_status,
    run_case,
    run_json,
    set_clock_offset,
)


def run_clock_step_case(restarts_node):
    def run_scenario():
        tables = '[storage]\nmessage_retention = "20m"\n'
        (node,) = create_organization("alpha", tables=tables, prepare_node=enable_faketime)
        realm = create_realm("project", "alpha")
        event_id = run_json("post", realm, "a new message", "-c", "alpha")["event_id"]
        for hour_count in 1, 2:
            time.sleep(4)
            if restarts_node:
                node.stop_server()
            set_clock_offset(node, "+0" if IS_CONTROL else f"+{hour_count}h")
            if restarts_node:
                node.restart_server()
        time.sleep(5)
        finding = get_doctor_line(node, "retention")
        # The client's token needs the same clock.
        os.environ.update(node.process_options["env"])
        body_status = read_body_status(realm, event_id, "alpha")
        return body_status == "available", f"the read gives {body_status}; doctor: {finding}"

    run_case(run_scenario, "the message is available")
