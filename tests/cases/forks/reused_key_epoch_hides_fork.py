"""The halt for a reused key epoch keeps a station from noticing that a skipped organization holds another history.

B-3; recovery.md, Late reports. Beta's late report halts alpha before the heads are compared. In the recovery that alpha
then asks for, it signs nothing and so finds no fork. Alpha's log is the shorter one, so beta's report keeps failing;
`--skip` then skips the running beta. With `--long` the recovery ends, and both stations confirm commits.
The control passes a higher `--counter`, so nothing halts.
"""

import glob
import os
import shutil
import sys

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_recovery,
    summarize_result,
    wait_until,
)


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    foreign_realm = create_realm("foreign", "beta", "alpha", is_accepted=False)
    realm, node = create_realm("project", "alpha"), alpha.nodes[0]
    node.run_command("station", "backup", "station.backup")
    shutil.copytree(node.directory / "identity", "identity-copy")

    def restore_server():
        node.kill_server()
        shutil.rmtree(node.directory / "identity")
        shutil.copytree("identity-copy", node.directory / "identity")
        alpha.restore_backup("station.backup")

    restore_server()
    run_recovery(alpha.nodes[0], alpha.certify_key("--counter", 1))
    run_cli("post", foreign_realm, "after the first recovery", "-c", "alpha")
    retry_cli("invite", beta.person_reference, realm, "-c", "alpha")
    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", "beta0")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    retry_cli("post", realm, "at the new station", "-c", "beta")
    beta.stop_servers()

    restore_server()
    key_path = alpha.certify_key("--counter", 5 if IS_CONTROL else 1)
    run_recovery(node, key_path, "--wait", 2, "--skip-unreachable", "--reopen-all")
    for _ in range(5 if "--long" in sys.argv else 1):
        retry_cli("post", realm, "after the second recovery", "-c", "alpha")
    beta.start_servers()
    assert wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 60)
    outcome = "no halt"
    if node.get_operator_json("/station/status")["is_halted"]:
        recovery = alpha.recover_station("--wait", 30, check=False)
        outcome = f"the recovery after the halt: status {recovery.returncode} ({recovery.stderr.splitlines()[-1]})"
        if recovery.returncode and "--skip" in sys.argv:
            options = ["--wait", 2, "--skip-unreachable", "--reopen-all"]
            run_recovery(node, max(glob.glob("key-*.json"), key=os.path.getmtime), *options)
            has_ended = wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 30)
            outcome += f"; after a skip, {has_ended=}"
    stopped, continued = posts = [
        run_cli("post", realm, "x", "-c", name, "--retry-timeout", "10s", check=False) for name in ("alpha", "beta")
    ]
    events = run_cli("events", realm, "-c", "alpha", "--retry-timeout", "10s", check=False)
    has_post = "after the second recovery" in events.stdout
    return "diverged" in stopped.stderr and continued.returncode == 0 and has_post, (
        f"{outcome}; {has_post=} (status {events.returncode}); posts: {list(map(summarize_result, posts))}"
    )


run_case(run_scenario, "alpha refuses a post as `diverged`, and beta commits one")
