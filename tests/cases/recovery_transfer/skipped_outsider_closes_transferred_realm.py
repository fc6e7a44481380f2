"""After `recover --skip-unreachable --reopen-all`, a realm that is later transferred to that station stops.

gamma is down and shares no realm. alpha recovers on a new machine, which has no `heads.log`. Only then does beta create a
realm with alpha, and transfer it there. The control keeps gamma running. `--same-machine` keeps `heads.log`.
"""

import signal
import sys

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "the realm takes commits and serves reads within 20 s of its transfer"


def run_scenario():
    alpha, beta, gamma = [Organization(name) for name in ["alpha", "beta", "gamma"]]
    node = alpha.nodes[0]
    node.run_command("consortium", "update", "consortium.json")
    node.run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        gamma.stop_servers()
    alpha.stop_servers(signal.SIGKILL)
    if "--same-machine" not in sys.argv:
        (node.directory / "identity/heads.log").unlink()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--skip-unreachable", "--reopen-all", "--wait", 4)

    realm = create_realm("project", "beta", "alpha", is_accepted=False)
    node.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
    post = run_cli("post", realm, "after the transfer", "-c", "beta", "--retry-timeout", "20s", check=False)
    read = run_cli("events", realm, "-c", "alpha", "--retry-timeout", "20s", check=False)
    actual = f"beta's post: {summarize_result(post)}; alpha's read: {summarize_result(read)}"
    return not (post.returncode or read.returncode), actual


run_case(run_scenario, EXPECTED)
