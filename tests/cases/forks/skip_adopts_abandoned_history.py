"""`--skip-unreachable` alone must not make a second recovery from one backup adopt the history that the first one gave up.

Gamma joined after the first reopening, and is down during the skip. The operator reopens nothing, so the realm stays
closed, and gamma's late report must return the confirmed post. With `--control` beta is down during the skip too.
"""

import json

from harness import (
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
    get_doctor_line,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    wait_until,
)


def run_scenario():
    (node,), (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    invite_person("beta", "project", "alpha")
    for _ in range(4):
        retry_cli("post", realm, "in the abandoned history", "-c", "beta")
    beta.stop_server()
    restore_backup(node, "alpha.backup")
    recover_station(node, "alpha", "--wait", 3, "--skip-unreachable", "--reopen-all")
    invite_person("gamma", "project", "alpha")
    receipt = json.loads(retry_cli("post", realm, "after the first recovery", "-c", "gamma", "--json").stdout)
    assert read_body_status(realm, receipt["event_id"], "gamma") == "available"

    gamma.stop_server()
    restore_backup(node, "alpha.backup")
    if not IS_CONTROL:
        beta.start_server()
        beta.wait_until_ready()
    command = build_recover_arguments(certify_key(node, "alpha"))

    def has_one_report():
        return len(node.get_operator_json("/station/status")["recovery"]["unreported_organizations"]) == 1

    node.run_command(*command, "--wait", 1, check=False)
    wait_until(lambda: IS_CONTROL or has_one_report(), 60)
    skip = node.run_command(*command, "--wait", 1, "--skip-unreachable", "--json")
    assert json.loads(skip.stdout)["closed_realms"] == [realm], skip.stdout
    gamma.start_server()
    if IS_CONTROL:
        wait_until(has_one_report, 60)
        beta.start_server()
    recovery = node.run_command(*command, check=False)
    body_status = read_body_status(realm, receipt["event_id"], "alpha")
    return body_status == "available", (
        f"recover exited with status {recovery.returncode}; the confirmed post: {body_status}; "
        f"gamma: {get_doctor_line(gamma, 'realms')}"
    )


run_case(run_scenario, "the station keeps the post that it confirmed after the first recovery")
