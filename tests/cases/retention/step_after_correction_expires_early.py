"""A forward step of a running station's clocks must add to no message's age, also after a corrected earlier one.

Promise: RET-2. The retention is 20 minutes. The clocks gain 2 minutes, are corrected, and gain 28 minutes. The control
has only the last step.
"""

import os
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    enable_faketime,
    read_body_status,
    run_comparison_case,
    run_json,
    set_clock_offset,
)


def run_scenario():
    (node,) = create_organization(
        "alpha", tables='[storage]\nmessage_retention = "20m"\n', prepare_node=enable_faketime
    )
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, "a new message", "-c", "alpha")["event_id"]
    for offset in ["+28m"] if IS_CONTROL else ["+2m", "+0", "+28m"]:
        time.sleep(4)
        set_clock_offset(node, offset)
    time.sleep(5)
    # The client's token needs the same clock.
    os.environ.update(node.process_options["env"])
    return "available", read_body_status(realm, event_id, "alpha")


run_comparison_case(run_scenario)
