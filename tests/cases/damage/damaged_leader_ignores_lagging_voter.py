"""A leader with one damaged body does not repair it from its lagging voter while the third node's disk is replaced.

The station commits nothing, although all nodes run. `--control` damages no body.
"""

import shutil
import time

from harness import IS_CONTROL, find_leader, post_filler, run_case, run_cli, summarize_result
from harness.scenarios.shared_damage import MARKER, damage_text, start_station


def run_scenario():
    realm, siblings, follower = start_station()
    for _ in range(6):
        post_filler(realm, "alpha", 1 << 20)
        time.sleep(1)
    leader = find_leader(siblings)
    (replaced,) = set(siblings) - {leader}
    if not IS_CONTROL:
        damage_text(leader, MARKER)
    replaced.kill_server()
    shutil.rmtree(replaced.directory / "data")
    replaced.start_server()
    follower.start_server()
    post = run_cli("post", realm, "after the restarts", "-c", "alpha", "--retry-timeout", "75s", check=False)
    return post.returncode == 0, summarize_result(post)


run_case(run_scenario, "the station commits a post within 75 s")
