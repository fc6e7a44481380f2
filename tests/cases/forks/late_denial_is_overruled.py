"""A denial after a reopened realm's first commit must stop it only until its operator overrules that denial.

Promise: B-3, OPS-6. The override keeps every commit and cursor. The control's former station stays down.
"""

from harness import IS_CONTROL, Organization, retry_cli, run_case, run_cli, run_recovery, wait_until
from harness.scenarios.denied_tenure import resume_at_former_station


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    (node,) = beta.nodes
    realm, commit_count = resume_at_former_station(alpha, beta)
    alpha.stop_servers()
    beta.restore_backup("newer.backup")
    key_path = beta.certify_key()
    run_recovery(node, key_path, "--wait", 5, "--skip-unreachable", "--reopen", f"{realm}@{commit_count}", check=False)
    cursor = retry_cli("post", realm, "after the override", "-c", "beta").stdout.split()[-1]
    if not IS_CONTROL:
        alpha.start_servers()
        wait_until(lambda: not node.get_operator_json("/station/status")["recovery"], 90, "the report of alpha")
        closed_realms = node.get_operator_json("/station/status")["closed_realms"]
        if [closed_realm["realm"] for closed_realm in closed_realms] != [realm]:
            return False, f"closed realms after the denial: {closed_realms}"
        run_recovery(node, key_path, "--reopen", f"{realm}@{commit_count + 1}")
    retry_cli("post", realm, "after the denial", "-c", "beta")
    events = run_cli("events", realm, "--after", cursor, "-c", "beta", check=False)
    return "after the denial" in events.stdout, events.stdout + events.stderr


run_case(run_scenario, "the realm stops, and takes a post after the override")
