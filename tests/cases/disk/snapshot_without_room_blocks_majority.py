"""A follower that needs a snapshot and has no room for it does not catch up while the third node is down.

Two of three nodes run, and the station commits nothing. `--control` leaves the third node running.
"""

import time

from harness import IS_CONTROL, create_organization, find_leader, post_filler, run_case, run_cli, wait_until


def run_scenario():
    nodes = create_organization("alpha", 3, '[storage]\ndisk_budget = "32 MiB"\n')
    run_cli("realm", "create", "project", "-c", "alpha")
    post_filler("project", "alpha", 14 << 20)
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    wait_until(lambda: follower.get_disk_usage()["governed_bytes"] >= 14 << 20, 30, "the follower is current")
    follower.stop_server()
    # The leader keeps its log for a follower that it has heard from in the last 1.75 s.
    time.sleep(3)
    post_filler("project", "alpha", 7 << 20)
    time.sleep(3)
    if not IS_CONTROL:
        leader.stop_server()
    follower.start_server()
    post = run_cli("post", "project", "with two nodes", "-c", "alpha", "--retry-timeout", "20s", check=False)
    return post.returncode == 0, f"the post: status {post.returncode}, {post.stderr[-200:]}"


run_case(run_scenario, "two of three nodes commit a post within 20 s")
