"""`station recover` forks a realm without a warning if the restored `identity/` predates the admission of its member.

The backup is recent and names beta as a member. The copy of `identity/` dates from when alpha was the consortium's only
organization, and beta is down during the recovery. No option is given. The control restores a recent copy of `identity/`.
"""

import shutil
import signal
import time

from harness import (
    IS_CONTROL,
    Organization,
    build_recover_arguments,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_recovery,
    summarize_result,
)

EXPECTED = "recover waits for the member beta; afterwards both organizations list the confirmed post and have one head"


def run_scenario():
    alpha = Organization("alpha")
    node = alpha.nodes[0]
    time.sleep(1)
    shutil.copytree(node.directory / "identity", "first-identity")
    beta = Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    node.run_command("station", "backup", "station.backup")
    shutil.copytree(node.directory / "identity", "recent-identity")
    run_cli("post", realm, "confirmed post", "-c", "beta")
    time.sleep(1)

    beta.stop_servers()
    alpha.stop_servers(signal.SIGKILL)
    shutil.rmtree(node.directory / "identity")
    shutil.copytree("recent-identity" if IS_CONTROL else "first-identity", node.directory / "identity")
    alpha.restore_backup("station.backup")
    key_path = alpha.certify_key()
    recovery = run_recovery(node, key_path, "--wait", 5, check=False)
    run_cli("post", realm, "new post", "-c", "alpha", "--retry-timeout", "2s", check=False)
    beta.start_servers()
    retry_cli(*build_recover_arguments(key_path, "--config", node.directory))
    time.sleep(15)
    heads = [organization.nodes[0].get_operator_json(f"/realms/{realm}/head") for organization in (alpha, beta)]
    has_post = "confirmed post" in run_cli("events", realm, "-c", "alpha").stdout
    failures = [
        line
        for line in beta.nodes[0].run_command("doctor", check=False).stdout.splitlines()
        if line.startswith("failure")
    ]
    actual = (
        f"while beta was down, recover exited with {summarize_result(recovery)}; alpha lists the confirmed post: {has_post}; "
        f"heads {[(head['commit_number'], head['state_digest'][:8]) for head in heads]}; beta's doctor: {failures}"
    )
    return has_post and heads[0]["state_digest"] == heads[1]["state_digest"], actual


run_case(run_scenario, EXPECTED)
