"""A diverged member must keep its own cursors, also if the generation begins before its succession.

Promise: B-3, and no token of a lost history names another event. The recovery imports a commit from gamma, which is down
at the `--reopen`, so the generation covers that commit too. In the control gamma keeps running.
"""

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_recovery, wait_for_head, wait_until
from harness.scenarios.abandoned_commits import POST_COUNT, map_cursors, wait_for_divergence


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    (station,), realm = alpha.nodes, create_realm("project", "alpha", "beta", "gamma")
    station.run_command("station", "backup", "alpha.backup")
    retry_cli("post", realm, "imported", "-c", "alpha")
    wait_for_head(realm, station, *gamma.nodes)
    retry_cli("events", realm, "-c", "gamma")
    commit_count = station.get_operator_json(f"/realms/{realm}/head")["commit_number"] + 1
    gamma.stop_servers()
    for _ in range(POST_COUNT):
        retry_cli("post", realm, "lost", "-c", "alpha")
    wait_for_head(realm, station, *beta.nodes)
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    gamma.start_servers()
    key_path = alpha.certify_key()
    run_recovery(station, key_path, "--wait", 2, "--skip-unreachable", check=False)

    def has_imported_commit():
        return (station.try_get_operator_json(f"/realms/{realm}/head") or {}).get("commit_number") == commit_count - 1

    wait_until(has_imported_commit, 60, "the import of gamma's commit")
    if not IS_CONTROL:
        gamma.stop_servers()
    run_recovery(station, key_path, "--wait", 2, "--skip-unreachable", "--reopen", f"{realm}@{commit_count}")
    for _ in range(POST_COUNT):
        retry_cli("post", realm, "new", "-c", "alpha")
    station_ids = map_cursors(realm, "alpha")
    beta.start_servers()
    wait_for_divergence(realm, beta.nodes[0], "the divergence")

    def list_reused_cursors():
        return [cursor for cursor, id in map_cursors(realm, "beta").items() if station_ids.get(cursor, id) != id]

    cursors = wait_until(list_reused_cursors, 30, interval_seconds=1)
    return not cursors, f"cursors that name two events: {cursors}"


run_case(run_scenario, "no cursor names two events")
