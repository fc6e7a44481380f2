"""A former station without a member must erase its bodies on every node, and still do its other duties.

Gamma is removed while it is down, and returns after the release, so only the former station can certify its removal.
One node of the former station is down during the transfer, and the realm finally returns. `--control` stops no node of it.
"""

import json

from harness import (
    IS_CONTROL,
    create_organization,
    find_files_with,
    find_leader,
    invite_person,
    read_body_status,
    retry_cli,
    run_case,
    run_cli,
    transfer_realm,
    wait_until,
)

MARKER = "HELD-BY-THE-FORMER-STATION"
TABLE = "[storage]\ncheckpoint_interval_seconds = 1\n"


def run_scenario():
    former_nodes = create_organization("alpha", 3, TABLE)
    (target,), (removed,) = map(create_organization, ["beta", "gamma"])
    creation = retry_cli("realm", "create", "project", "--station", "alpha", "-c", "beta", "--json")
    realm = json.loads(creation.stdout)["realm"]
    head_path = f"/realms/{realm}/head"
    invite_person("gamma", "project", "beta")
    post_id = json.loads(retry_cli("post", realm, MARKER, "-c", "beta", "--json").stdout)["event_id"]
    removed.stop_server()
    run_cli("realm", "remove-organization", realm, "gamma", "-c", "beta")
    leader = find_leader(former_nodes)
    removal_head = leader.get_operator_json(head_path)
    follower = next(node for node in former_nodes if node is not leader)
    if not IS_CONTROL:
        follower.stop_server()
    transfer_realm(realm, target, "beta")
    retry_cli("post", realm, "at the new station", "-c", "beta")

    def has_only_mirror(node):
        return [copy["is_governed"] for copy in node.get_disk_usage()["realms"]] == [False]

    if not wait_until(lambda: has_only_mirror(leader), 60):
        return False, "the former station has not released the realm"
    if not IS_CONTROL:
        follower.start_server()
        follower.wait_until_ready()
    removed.start_server()
    removed.wait_until_ready()
    has_removal = wait_until(lambda: removed.get_operator_json(head_path) == removal_head, 60)
    is_erased = wait_until(
        lambda: all(has_only_mirror(node) and not find_files_with(node.directory, MARKER) for node in former_nodes), 120
    )
    invite_person("alpha", "project", "beta")
    transfer_realm(realm, leader, "beta")
    retry_cli("post", realm, "after the return", "-c", "alpha")
    statuses = [read_body_status(realm, post_id, "alpha", node) for node in former_nodes]
    return (
        bool(has_removal and is_erased) and statuses == ["available"] * 3,
        f"gamma has its removal: {has_removal}; alpha erased the body: {is_erased}; after the return: {statuses}",
    )


run_case(run_scenario, "alpha erases the body, gamma learns of its removal, and the body returns with the realm")
