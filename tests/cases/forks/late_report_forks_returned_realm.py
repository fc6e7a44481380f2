"""A realm that left and returned after the backup opens at the backup's head once a skipped organization reports.

alpha transfers a realm to beta, gets it back, and is restored while beta is stopped. `--control` leaves beta running.
`--left-before-backup` takes the backup while beta governs the realm, so that only the return is lost.
"""

import sys
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, summarize_result, wait_until

EXPECTED = "after beta's report the realm takes a post, and both organizations read it after the post at beta"


def transfer_realm(realm, target):
    target.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    assert wait_until(lambda: "has taken over a realm" in Path(f"{target.name}0.log").read_text(), 60)


def has_posts(realm, context, texts):
    page = run_cli("events", realm, "-c", context, "--retry-timeout", "2s", check=False).stdout
    return all(text in page for text in texts)


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    (node,) = alpha.nodes
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    node.run_command("station", "backup", "governed.backup")
    transfer_realm(realm, beta)
    retry_cli("post", realm, "at-beta", "-c", "beta")
    assert wait_until(lambda: has_posts(realm, "alpha", ["at-beta"]), 60)
    node.run_command("station", "backup", "left.backup")
    transfer_realm(realm, alpha)

    if not IS_CONTROL:
        beta.stop_servers()
    alpha.restore_backup("left.backup" if "--left-before-backup" in sys.argv else "governed.backup")
    alpha.recover_station("--wait", 30 if IS_CONTROL else 1, "--skip-unreachable")
    if not IS_CONTROL:
        beta.start_servers()
    assert wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 60)
    post = run_cli("post", realm, "at-alpha", "-c", "alpha", check=False)
    results = {
        name: wait_until(lambda name=name: has_posts(realm, name, ["at-beta", "at-alpha"]), 20)
        for name in ("alpha", "beta")
    }
    return all(results.values()), f"the post: {summarize_result(post)}; reads both posts: {results}"


run_case(run_scenario, EXPECTED)
