"""`--skip-unreachable` alone leaves the abandoned history of a reopened realm deferred, because the realm stays closed.

The backup follows the first reopening. Gamma joins afterwards, and is down during the second recovery's skip. Its late
report must return the confirmed post. With `--control` beta is down during the skip too.
"""

import json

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
    if not IS_CONTROL:
        beta.start_server()
        wait_until(lambda: count_unreported_organizations(node) == 1, 60)
    skip = node.run_command(*command, "--wait", 1, "--skip-unreachable", "--json")
    assert json.loads(skip.stdout)["closed_realms"] == [realm], skip.stdout
    gamma.start_server()
    if IS_CONTROL:
        beta.start_server()
    node.run_command(*command)
    body_status = read_body_status(realm, receipt["event_id"], "alpha")
    return body_status == "available", f"the confirmed post: {body_status}"


run_case(run_scenario, "the station keeps the post that it confirmed after the first recovery")
