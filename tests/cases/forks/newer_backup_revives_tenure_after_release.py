"""A newer backup must not revive a lost tenure after the former station has transferred the realm to a third one.

Promise: B-3. As `newer_backup_revives_idle_tenure`, but alpha transfers its branch to gamma before beta's second restore.
No recovery has an override. The control keeps the realm at alpha.
"""

import json
import time

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    invite_person,
    retry_cli,
    run_case,
    run_cli,
    run_recovery,
    summarize_result,
    transfer_realm,
    wait_until,
)
from harness.recovery import count_unreported_organizations


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    realm = create_realm("project", "alpha", "beta")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    beta.nodes[0].run_command("station", "backup", "older.backup")
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("post", realm, "at beta", "-c", "beta")
    beta.nodes[0].run_command("station", "backup", "newer.backup")
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    beta.restore_backup("older.backup")
    for organization in alpha, beta:
        organization.recover_station("--wait", 1, check=False)
    wait_until(lambda: count_unreported_organizations(alpha.nodes[0]) == 0, 60, "beta's report")
    invite_person("gamma", "project", "alpha")
    if not IS_CONTROL:
        transfer_realm(realm, gamma.nodes[0], "alpha")
    retry_cli("post", realm, "of gamma", "-c", "gamma")
    time.sleep(8)
    beta.restore_backup("newer.backup")
    recovery = run_recovery(beta.nodes[0], beta.certify_key(), "--wait", 15, check=False)
    posts = {
        name: run_cli("post", realm, f"of {name}", "-c", name, "--json", "--retry-timeout", "3s", check=False)
        for name in ("beta", "gamma")
    }
    numbers = {name: json.loads(post.stdout)["commit_number"] for name, post in posts.items() if not post.returncode}
    return list(numbers) == ["gamma"], f"recover: {summarize_result(recovery, 600)}; confirmed commits: {numbers}"


run_case(run_scenario, "only gamma's post is confirmed")
