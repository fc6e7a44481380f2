"""A claim outlives its holder's connection and the leader's mirror, and `--reopen` does not drop it.

Beta runs version 0.3.0, reports a lost post and stops. The station then restarts without its mirror, while the unrelated
gamma keeps the recovery from ending. With `--control` the station keeps its mirror.
"""

import shutil

from harness import (
    BINARY_0_3_0,
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    count_unreported_organizations,
    create_organization,
    create_realm,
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
    (node,), (gamma,) = create_organization("alpha"), create_organization("gamma")
    (beta,) = create_organization("beta", binary=BINARY_0_3_0)
    realm = create_realm("project", "alpha", "beta")
    node.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", realm, "confirmed", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "beta serves the post")
    gamma.stop_server()
    node.kill_server()
    # The log of heads would prove that beta's claim is the last commit.
    (node.directory / "identity/heads.log").unlink()
    restore_backup(node, "alpha.backup")
    command = build_recover_arguments(certify_key(node, "alpha"), "--wait", 1, "--skip-unreachable")
    node.run_command(*command)
    wait_until(lambda: count_unreported_organizations(node) == 1, 60, "beta's report")
    beta.stop_server()
    node.stop_server()
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory / "mirror")
    node.start_server()
    node.wait_until_ready()

    reopening = node.run_command(*command, "--reopen", realm, check=False)
    post = run_cli("post", realm, "after the reopening", "-c", "alpha", "--retry-timeout", "3s", check=False)
    is_refused = reopening.returncode != 0 and "reported by beta" in reopening.stderr and post.returncode != 0
    beta.start_server()
    retry_cli(*command, "--config", node.directory, timeout_seconds=90)
    body_status = read_body_status(realm, event_id, "alpha")
    return is_refused != IS_CONTROL and body_status == "available", (
        f"--reopen: {summarize_result(reopening, 500)}; a new post: {summarize_result(post)}; the lost post: {body_status}"
    )


run_case(run_scenario, "`--reopen` fails and names beta, and the post returns with beta")
