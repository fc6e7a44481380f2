"""A restart after `--skip-unreachable` ends the deferral, so the station imports the abandoned history.

`--control` leaves out the restart, and `--rotate` replaces it by a key rotation. With `--late` beta returns after the skip.
"""

import json
import sys
import time

from harness import (
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    count_unreported_organizations,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    restore_backup,
    retry_cli,
    run_case,
    wait_until,
)


def run_scenario():
    (node,), (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "first.backup")
    invite_person("beta", "project", "alpha")
    for _ in range(4):
        retry_cli("post", realm, "in the abandoned history", "-c", "beta")
    beta.stop_server()
    restore_backup(node, "first.backup")
    command = build_recover_arguments(certify_key(node, "alpha"))
    retry_cli(*command, "--wait", 2, "--skip-unreachable", "--reopen", realm, "--config", node.directory)
    node.run_command("station", "backup", "reopened.backup")
    invite_person("gamma", "project", "alpha")
    receipt = json.loads(retry_cli("post", realm, "after the first recovery", "-c", "gamma", "--json").stdout)
    assert read_body_status(realm, receipt["event_id"], "gamma") == "available"

    gamma.stop_server()
    restore_backup(node, "reopened.backup")
    command = build_recover_arguments(certify_key(node, "alpha"))
    node.run_command(*command, "--wait", 1, check=False)
    if "--late" not in sys.argv:
        beta.start_server()
        wait_until(lambda: count_unreported_organizations(node) == 1, 60)
    node.run_command(*command, "--wait", 1, "--skip-unreachable")
    if "--rotate" in sys.argv:
        command[2] = certify_key(node, "alpha")
        node.run_command("station", "install-key", command[2])
    elif not IS_CONTROL:
        node.restart_server()
    if "--late" in sys.argv:
        beta.start_server()
    time.sleep(8)
    gamma.start_server()
    node.run_command(*command, "--wait", 30, check=False)
    body_status = read_body_status(realm, receipt["event_id"], "alpha")
    return body_status == "available", f"the confirmed post: {body_status}"


run_case(run_scenario, "the station keeps the post that it confirmed after the first recovery")
