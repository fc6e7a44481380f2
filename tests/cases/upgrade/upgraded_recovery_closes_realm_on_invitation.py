"""After a 0.2.0 `recover --skip-unreachable` and the upgrade, an invitation closes a working realm, and no option opens it.

gamma is down and shares no realm. After alpha's upgrade, a person of gamma is invited. The control upgrades alpha before
the recovery. Needs REALMLOG_RELEASED_BINARY.
"""

import os

from harness import BINARY, IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "the realm takes commits after the invitation"
RELEASED_BINARY = os.environ["REALMLOG_RELEASED_BINARY"]


def run_scenario():
    alpha, gamma = [Organization(name, binary=RELEASED_BINARY) for name in ["alpha", "gamma"]]
    (node,) = alpha.nodes

    def upgrade_node():
        node.stop_server()
        node.binary = BINARY
        node.start_server()
        node.wait_until_ready()

    node.run_command("consortium", "update", "consortium.json")
    node.run_command("station", "backup", "alpha.backup")
    gamma.stop_servers()
    if IS_CONTROL:
        upgrade_node()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--skip-unreachable", "--wait", 2)
    if not IS_CONTROL:
        upgrade_node()

    realm = create_realm("project", "alpha")
    run_cli("post", realm, "before the invitation", "-c", "alpha")
    run_cli("member", "add", realm, gamma.person_reference, "-c", "alpha")
    post = run_cli("post", realm, "after the invitation", "-c", "alpha", "--retry-timeout", "20s", check=False)
    return post.returncode == 0, f"post: {summarize_result(post)}"


run_case(run_scenario, EXPECTED)
