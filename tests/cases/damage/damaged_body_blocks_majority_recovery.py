"""A body that is damaged everywhere stops a station whose leader alone has all commits.

One follower has no room for a snapshot, and the other loses its Raft log. `--control` damages no body.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_leader,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)
from harness.scenarios.shared_damage import MARKER, damage_text


def run_scenario():
    nodes = create_organization("alpha", 3, '[storage]\ndisk_budget = "32 MiB"\n')
    realm = create_realm("project", "alpha")
    run_cli("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", 14 << 20)
    leader = find_leader(nodes)
    full, emptied = (node for node in nodes if node is not leader)
    wait_until(lambda: full.get_disk_usage()["governed_bytes"] >= 14 << 20, 30, "the follower is current")
    full.stop_server()
    # The leader keeps its log for a follower that it has heard from in the last 1.75 s.
    time.sleep(3)
    post_filler(realm, "alpha", 7 << 20)
    time.sleep(3)
    event_id = run_json("post", realm, "in no checkpoint", "-c", "alpha")["event_id"]
    emptied.kill_server()
    shutil.rmtree(emptied.directory / "data/raft/log")
    for node in [] if IS_CONTROL else nodes:
        damage_text(node, MARKER)
    emptied.start_server()
    full.start_server()
    post = run_cli("post", realm, "after the restarts", "-c", "alpha", "--retry-timeout", "60s", check=False)
    status = post.returncode == 0 and read_body_status(realm, event_id, "alpha")
    return status == "available", f"{status=}; the next post: {summarize_result(post)}"


run_case(run_scenario, "the station commits again by itself, and has its last post")
