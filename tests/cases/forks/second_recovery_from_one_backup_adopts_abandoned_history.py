"""A second recovery from one backup must not adopt the history that the first one gave up.

Nothing in the backup shows the first recovery, and an unused key follows the one that signed the post. Beta, which was
skipped, answers before gamma, which joined after the reopening. With `--control` gamma answers first.
"""

import json

from harness import (
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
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
    recover_station(node, "alpha", "--wait", 1, check=False)
    restore_backup(node, "alpha.backup")
    first_member, second_member = (gamma, beta) if IS_CONTROL else (beta, gamma)
    first_member.start_server()
    command = build_recover_arguments(certify_key(node, "alpha"))
    node.run_command(*command, "--wait", 1, check=False)
    wait_until(lambda: len(node.get_operator_json("/station/status")["recovery"]["unreported_organizations"]) == 1, 60)
    second_member.start_server()
    node.run_command(*command)
    body_status = read_body_status(realm, receipt["event_id"], "alpha")
    return body_status == "available", f"the confirmed post: {body_status}"


run_case(run_scenario, "the station keeps the post that it confirmed after the first recovery")
