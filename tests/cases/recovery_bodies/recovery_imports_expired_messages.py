"""Without an archive, a recovery takes expired messages back from a member, and serves them for another period.

AUTH-12: the message reads `available` again at the station, and an organization that joins later gets it too.
With --control the station is only restarted.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_organization,
    invite_person,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

STORAGE_TABLE = '[storage]\ncheckpoint_interval_seconds = 1\nmessage_retention = "30s"\n'
EXPECTED = "a message that has expired stays gone at the station and at a later member"


def run_scenario():
    (node,) = create_organization("alpha", tables=STORAGE_TABLE)
    create_organization("beta")
    create_organization("gamma")
    run_cli("realm", "create", "project", "-c", "alpha")
    invite_person("beta", "project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", "project", "an expiring message", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status("project", event_id, "alpha") == "gone", 90, "the post expires")

    node.kill_server()
    if not IS_CONTROL:
        shutil.rmtree(node.directory / "data")
        node.run_command("station", "restore", "alpha.backup")
    node.start_server()
    if not IS_CONTROL:
        recover_station(node, "alpha")
    node.wait_until_ready()
    # Longer than one maintenance pass.
    time.sleep(15)
    invite_person("gamma", "project", "alpha")
    statuses = {name: read_body_status("project", event_id, name) for name in ("alpha", "gamma")}
    return "available" not in statuses.values(), f"body_status by organization: {statuses}"


run_case(run_scenario, EXPECTED)
