"""A recovery does not import a message that no node has expired, because the transfer marked it as expired.

The former station had `message_retention` for less than its period, so it removed nothing. The takeover used
`--skip-bodies` while it was down, and it returns with the body. `--control` never sets the retention.
"""

import time

from harness import (
    IS_CONTROL,
    commit_transfers_before_copy,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
)


def run_scenario():
    commit_transfers_before_copy()
    (former,), (node,), _ = map(create_organization, ("former", "alpha", "beta"))
    realm = create_realm("project", "former")
    run_cli("circle", "create", "project/private", "-c", "former")
    event_id = run_json("post", "project/private", "text", "-c", "former")["event_id"]
    for name in ("alpha", "beta"):
        invite_person(name, "project", "former")
    time.sleep(16)
    if not IS_CONTROL:
        former.restart_server('[storage]\nmessage_retention = "15s"\n')
        time.sleep(7)
        former.restart_server("")
    command = ["station", "accept-transfer", realm, "--config", node.directory]
    retry_cli(*command, "--output", "acceptance.json")
    time.sleep(1)
    node.stop_server()
    run_cli("realm", "transfer", "acceptance.json", "-c", "former")
    time.sleep(2)
    former.stop_server()
    node.start_server()
    node.wait_until_ready()
    time.sleep(3)
    retry_cli(*command, "--skip-bodies", "--output", "skip.json")
    retry_cli("post", realm, "at the new station", "-c", "alpha")
    former.start_server()
    former.wait_until_ready()
    invite_person("alpha", "project/private", "former")
    node.run_command("station", "backup", "alpha.backup")
    restore_backup(node, "alpha.backup")
    recover_station(node, "alpha")
    assert read_body_status(realm, event_id, "former") == "available"
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "available", f"{body_status=} at the station, and available at the former one"


run_case(run_scenario, "the recovery imports the unexpired message from the former station")
