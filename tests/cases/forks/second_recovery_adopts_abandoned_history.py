"""A recovery that skips nobody adopts the history that an earlier one gave up, and loses confirmed commits.

B-3. The backup follows `--reopen-all` and precedes the realm's next commit, so there is no hash to compare. Beta, which
was skipped, reports before gamma, which holds the commits since then. With `--control` gamma reports first.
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
    run_cli,
    summarize_result,
)


def run_scenario():
    (node,), (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha", "gamma")
    node.run_command("station", "backup", "first.backup")
    gamma.stop_server()
    invite_person("beta", "project", "alpha")
    for _ in range(3):
        retry_cli("post", realm, "in the abandoned history", "-c", "beta")
    beta.stop_server()
    restore_backup(node, "first.backup")
    gamma.start_server()
    gamma.wait_until_ready()
    recover_station(node, "alpha", "--wait", 5, "--skip-unreachable", "--reopen-all")
    node.run_command("station", "backup", "reopened.backup")
    receipt = json.loads(retry_cli("post", realm, "after the first recovery", "-c", "gamma", "--json").stdout)
    assert read_body_status(realm, receipt["event_id"], "gamma") == "available"

    gamma.stop_server()
    restore_backup(node, "reopened.backup")
    first_member, second_member = (gamma, beta) if IS_CONTROL else (beta, gamma)
    first_member.start_server()
    command = build_recover_arguments(certify_key(node, "alpha"))
    node.run_command(*command, "--wait", 6, check=False)
    second_member.start_server()
    node.run_command(*command)
    body_status = read_body_status(realm, receipt["event_id"], "alpha")
    page = run_cli("events", realm, "--after", receipt["cursor"], "-c", "alpha", "--retry-timeout", "5s", check=False)
    return body_status == "available", (
        f"the confirmed post: {body_status}; events after its cursor {receipt['cursor']}: {summarize_result(page)}"
    )


run_case(run_scenario, "the station keeps the post that it confirmed after the first recovery")
