"""A key rotation after `--skip-unreachable` must not defer commits that no recovery has abandoned.

A complete recovery gives the realm a generation, and the backup follows it. Beta then joins and posts. The second
recovery skips beta and the unrelated gamma, and the operator rotates the station key. Beta returns, answers and
stops before `--reopen`. `--control` leaves out the rotation. With `--restart` beta stays up, and the station restarts instead.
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
    get_doctor_line,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    wait_until,
)


def run_scenario():
    (node,), (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "first.backup")
    run_cli("post", realm, "lost in the first recovery", "-c", "alpha")
    restore_backup(node, "first.backup")
    recover_station(node, "alpha")
    node.run_command("station", "backup", "second.backup")
    invite_person("beta", "project", "alpha")
    event_id = json.loads(retry_cli("post", realm, "confirmed", "-c", "beta", "--json").stdout)["event_id"]
    assert read_body_status(realm, event_id, "beta") == "available"
    beta.stop_server()
    gamma.stop_server()
    restore_backup(node, "second.backup")
    key_path = certify_key(node, "alpha")
    retry_cli(*build_recover_arguments(key_path, "--wait", 1, "--skip-unreachable", "--config", node.directory))
    if not IS_CONTROL:
        key_path = certify_key(node, "alpha")
        node.run_command("station", "install-key", key_path)
    beta.start_server()

    wait_until(lambda: count_unreported_organizations(node) == 1, 60, "beta's answer")
    time.sleep(3)
    if "--restart" in sys.argv:
        node.restart_server()
    else:
        beta.stop_server()
    command = build_recover_arguments(key_path)
    reopening = node.run_command(*command, "--wait", 1, "--skip-unreachable", "--reopen", realm, check=False)
    run_cli("post", realm, "after the reopening", "-c", "alpha", "--retry-timeout", "3s", check=False)
    if "--restart" not in sys.argv:
        beta.start_server()
    gamma.start_server()
    node.run_command(*command, "--wait", 20, check=False)
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "available", (
        f"--reopen: {summarize_result(reopening, 500)}; the post: {body_status}; "
        f"beta: {get_doctor_line(beta, 'realms')}"
    )


run_case(run_scenario, "the station keeps the confirmed post that beta had offered to it")
