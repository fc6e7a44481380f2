"""A node whose mirror is empty must keep the preserved bodies of a transferred realm in which its organization is a member.

Promise: docs/deletion.md, by which only a departure, a redaction or expiry erases a preserved body. The organization's
mirrors are lost while the realm's new station is down. The control keeps them.
"""

import shutil

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    retry_cli,
    run_case,
    run_cli,
    start_servers,
    stop_servers,
    transfer_realm,
    wait_for_head,
    wait_until,
)
from harness.scenarios.shared_damage import MARKER, damage_text

PRESERVED_TEXT = "PRESERVED-BODY"


def run_scenario():
    nodes = create_organization("alpha", 3, "[storage]\ncheckpoint_interval_seconds = 5\n")
    (target,) = create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    run_cli("post", realm, PRESERVED_TEXT, "-c", "alpha")
    run_cli("post", create_realm("other", "alpha"), MARKER, "-c", "alpha")
    for node in nodes:
        # A backup forces a checkpoint, so a restart does not write the body again.
        node.run_command("station", "backup", f"{node.directory}.backup")
    wait_for_head(realm, *nodes)
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    for node in nodes:
        damage_text(node, MARKER)
    follower.start_server("--restored")
    follower.wait_until_ready(60)
    has_body = lambda: bool(find_files_with(follower.data_directory / "preserved", PRESERVED_TEXT))
    transfer_realm(realm, target, "alpha")
    retry_cli("post", realm, "at beta", "-c", "beta")
    count_releases = lambda: follower.get_operator_json("/counters")["station_realms_released"]
    wait_until(count_releases, 60, "the release of the realm")
    assert has_body()

    stop_servers([target, *nodes])
    for node in [] if IS_CONTROL else nodes:
        shutil.rmtree(node.data_directory / "mirror")
    start_servers(nodes)
    is_erased = wait_until(lambda: not has_body(), 25, interval_seconds=1)
    return not is_erased, f"the preserved body is erased: {bool(is_erased)}"


run_case(run_scenario, "the preserved files keep the body")
