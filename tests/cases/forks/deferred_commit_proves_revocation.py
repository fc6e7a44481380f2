"""A deferred commit restores the revocation that its admission proves, and `--reopen` then imports the commit.

Beta has that commit from gamma. The first recovery skips both, and the backup follows its reopening. In the second
recovery beta's commits wait for gamma, which is down until the end. With `--control` gamma returns with beta.
"""

import time

from harness import (
    IS_CONTROL,
    add_person,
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
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)


def run_scenario():
    (node,), (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha")
    add_person("carol", "alpha", [node])
    run_cli("context", "add", "admin", "--credential", "alpha-admin.json", "--endpoint", node.url)
    node.run_command("station", "backup", "first.backup")
    for name in ("gamma", "beta"):
        invite_person(name, "project", "alpha")
    retry_cli("post", realm, "before the revocation", "-c", "beta")
    beta.stop_server()
    run_cli("grant", "revoke", "carol", "-c", "admin")
    event_id = run_json("post", realm, "after the revocation", "-c", "alpha")["event_id"]
    assert read_body_status(realm, event_id, "gamma") == "available"
    node.kill_server()
    beta.start_server()
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 60, "beta serves the post")
    gamma.stop_server()
    beta.stop_server()
    restore_backup(node, "first.backup")
    command = build_recover_arguments(certify_key(node, "alpha"), "--wait", 1, "--skip-unreachable")
    retry_cli(*command, "--reopen", realm, "--config", node.directory)
    node.run_command("station", "backup", "reopened.backup")

    restore_backup(node, "reopened.backup")
    command = build_recover_arguments(certify_key(node, "alpha"), "--wait", 1, "--skip-unreachable")
    retry_cli(*command, "--config", node.directory)
    beta.start_server()
    if IS_CONTROL:
        gamma.start_server()
    wait_until(lambda: IS_CONTROL or count_unreported_organizations(node) == 1, 60)

    def is_key_denied():
        name = f"other-{time.monotonic_ns()}"
        return run_cli("realm", "create", name, "-c", "carol", "--retry-timeout", "5s", check=False).returncode == 3

    wait_until(is_key_denied, 60, "the revoked key is denied")
    if not IS_CONTROL:
        # The claimed commits show that gamma is a member, so the realm stays closed.
        reopening = node.run_command(*command, "--reopen", realm, check=False)
        assert "stays closed" in reopening.stderr, summarize_result(reopening)
        gamma.start_server()
    node.run_command(*command[:3])
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "available", f"the deferred post: {body_status}"


run_case(run_scenario, "the revoked key is denied before the reopening, and the station keeps the deferred post")
