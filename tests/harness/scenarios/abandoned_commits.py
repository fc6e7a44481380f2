"""Set-up of the cases in which a member returns with commits that its recovered station has replaced."""

import json

from harness import create_realm, find_leader, retry_cli, stop_servers, wait_for_head, wait_until

POST_COUNT = 3


def replace_commits(alpha, beta, has_lagging_node=False):
    """Stop `beta`, and let `alpha` reopen a realm without it. Return the realm, and the follower that lags, if any."""
    (station,) = alpha.nodes
    realm = create_realm("project", "alpha", "beta")
    wait_for_head(realm, station, *beta.nodes)
    commit_count = station.get_operator_json(f"/realms/{realm}/head")["commit_number"] + 1
    station.run_command("station", "backup", "alpha.backup")
    leader = find_leader(beta.nodes)
    lagging_node = next(node for node in beta.nodes if node is not leader) if has_lagging_node else None
    holders = [node for node in beta.nodes if node is not lagging_node]
    if lagging_node:
        lagging_node.stop_server()
    for _ in range(POST_COUNT):
        retry_cli("post", realm, "lost", "-c", "alpha")
    wait_for_head(realm, station, *holders)
    stop_servers(holders)
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 2, "--skip-unreachable", "--reopen", f"{realm}@{commit_count}")
    for _ in range(POST_COUNT):
        retry_cli("post", realm, "new", "-c", "alpha")
    return realm, lagging_node


def wait_for_divergence(realm, node, description=None):
    """Return whether `node` comes to report `realm` as diverged."""

    def is_diverged():
        view = json.loads(retry_cli("realm", "show", realm, "-c", "beta", "--endpoint", node.url, "--json").stdout)
        return (view.get("stop_reason") or {}).get("code") == "diverged"

    return bool(wait_until(is_diverged, 60, description))


def map_cursors(realm, context, *options):
    events = json.loads(retry_cli("events", realm, "-c", context, "--json", *options).stdout)["events"]
    return {event["cursor"]: event["event_id"] for event in events}
