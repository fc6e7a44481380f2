"""A report whose commits of one realm are deferred still returns those of the other realms, which a skip then opens.

Gamma, a member of the reopened realm, is down in the second recovery. Beta holds that realm's abandoned history, and
has joined another realm after the backup. With `--control` gamma runs.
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
    realm, other_realm = create_realm("project", "alpha", "gamma"), create_realm("other", "alpha")
    node.run_command("station", "backup", "first.backup")
    gamma.stop_server()
    invite_person("beta", "project", "alpha")
    retry_cli("post", realm, "in the abandoned history", "-c", "beta")
    invite_person("beta", "other", "alpha")
    other_id = json.loads(retry_cli("post", other_realm, "only at beta", "-c", "beta", "--json").stdout)["event_id"]
    assert read_body_status(other_realm, other_id, "beta") == "available"
    beta.stop_server()
    restore_backup(node, "first.backup")
    gamma.start_server()
    gamma.wait_until_ready()
    command = build_recover_arguments(certify_key(node, "alpha"), "--wait", 2, "--skip-unreachable")
    retry_cli(*command, "--reopen", realm, "--config", node.directory)
    node.run_command("station", "backup", "reopened.backup")
    event_id = json.loads(retry_cli("post", realm, "after the first recovery", "-c", "gamma", "--json").stdout)[
        "event_id"
    ]
    assert read_body_status(realm, event_id, "gamma") == "available"

    if not IS_CONTROL:
        gamma.stop_server()
    restore_backup(node, "reopened.backup")
    beta.start_server()
    beta.wait_until_ready()
    command = build_recover_arguments(certify_key(node, "alpha"))
    node.run_command(*command, "--wait", 1, check=False)
    # The skip must not precede beta's answer.
    wait_until(lambda: IS_CONTROL or count_unreported_organizations(node) == 1, 60)
    result = node.run_command(*command, "--wait", 1, "--skip-unreachable", "--reopen-all", "--json")
    closed_realms = json.loads(result.stdout)["closed_realms"]
    other_status = read_body_status(other_realm, other_id, "alpha")
    retry_cli("post", other_realm, "after the second recovery", "-c", "beta")
    if not IS_CONTROL:
        gamma.start_server()
    node.run_command(*command)
    statuses = [other_status, read_body_status(realm, event_id, "alpha")]
    is_correct = closed_realms == ([] if IS_CONTROL else [realm]) and statuses == ["available"] * 2
    return is_correct, f"{closed_realms=} after the skip, and the confirmed posts: {statuses}"


run_case(run_scenario, "only the realm of the absent member stays closed, and the station keeps both confirmed posts")
