"""A second recovery must not return to an abandoned history because the holder of the later one cannot send its head.

beta holds the abandoned branch, which is longer. gamma holds the posts after the first recovery, and its last commit
has one flipped bit. `--control` damages nothing.
"""

from harness import (
    IS_CONTROL,
    Organization,
    count_unreported_organizations,
    create_realm,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    run_recovery,
    wait_for_head,
    wait_until,
)
from harness.scenarios.damaged_only_copy import flip_mirror_bit


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    realm, node = create_realm("project", "alpha", "beta", "gamma"), alpha.nodes[0]
    commit_count = node.get_operator_json(f"/realms/{realm}/head")["commit_number"] + 1
    node.run_command("station", "backup", "alpha.backup")
    gamma.stop_servers()
    for _ in range(4):
        retry_cli("post", realm, "abandoned", "-c", "alpha")
    wait_for_head(realm, node, beta.nodes[0])
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    gamma.start_servers()
    alpha.recover_station("--wait", 6, "--skip-unreachable", "--reopen", f"{realm}@{commit_count}")
    event_id, last_event_id = (run_json("post", realm, text, "-c", "alpha")["event_id"] for text in ("intact", "last"))
    wait_until(lambda: read_body_status(realm, last_event_id, "gamma") == "available", 30, "the posts at gamma")
    gamma.stop_servers()
    if not IS_CONTROL:
        flip_mirror_bit(gamma.nodes[0])

    alpha.restore_backup("alpha.backup")
    beta.start_servers()
    key_path = alpha.certify_key()
    run_recovery(node, key_path, "--wait", 0, check=False)
    wait_until(lambda: count_unreported_organizations(node) == 1, 60, "beta's report")
    gamma.start_servers()
    result = run_recovery(node, key_path, "--wait", 15, check=IS_CONTROL)
    body_status = None if result.returncode else read_body_status(realm, event_id, "alpha")
    return body_status in (
        None,
        "available",
    ), f"recover: status {result.returncode}; gamma's intact post: {body_status}"


run_case(run_scenario, "`station recover` returns gamma's intact post, or fails")
