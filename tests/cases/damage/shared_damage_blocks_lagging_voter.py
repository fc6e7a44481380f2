"""While every ledger has the same damaged body, a restarted follower that needs a snapshot never catches up.

No voter gets a damaged snapshot, so the other two nodes hand leadership to each other without end. The follower has
lost no data. `--control` damages no body.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    post_filler,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    wait_until,
)

MARKER = "CONFIRMED-MARKER"


def get_consensus_status(node):
    return node.get_operator_json("/status")["consensus"]


def run_scenario():
    nodes = create_organization("alpha", 3, "[storage]\ncheckpoint_interval_seconds = 1\n")
    realm = create_realm("project", "alpha")
    run_cli("post", realm, MARKER, "-c", "alpha")
    for node in nodes:
        # A backup forces a checkpoint, so a restart does not write the body again.
        node.run_command("station", "backup", f"{node.directory}.backup")
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    for node in [] if IS_CONTROL else nodes:
        (path,) = find_files_with(node.directory / "data/governed", MARKER)
        with open(path, "r+b") as file:
            file.seek(file.read().index(MARKER.encode()))
            file.write(b"X")
    for _ in range(6):
        post_filler(realm, "alpha", 1 << 20)
        time.sleep(1)
    before = get_consensus_status(leader)
    follower.start_server()
    retry_cli("node", "status", "--config", follower.directory)
    has_caught_up = wait_until(lambda: get_consensus_status(follower)["applied_index"] >= before["applied_index"], 60)
    term_count = get_consensus_status(leader)["health"]["term"] - before["health"]["term"]
    post = run_cli("post", realm, "after the restart", "-c", "alpha", check=False)
    return has_caught_up, f"caught up: {has_caught_up}; {term_count} terms; the post: {summarize_result(post, 100)}"


run_case(run_scenario, "the follower catches up within 60 s of its restart")
