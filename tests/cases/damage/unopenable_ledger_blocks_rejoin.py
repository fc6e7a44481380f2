"""A node whose ledger does not open never rejoins if its siblings have a damaged body and `preserved/` has an entry.

`--control` damages no body.
"""

from harness import IS_CONTROL, run_case, summarize_result
from harness.scenarios.shared_damage import MARKER, damage_text, start_station


def run_scenario():
    _, siblings, follower = start_station()
    for node in [] if IS_CONTROL else siblings:
        damage_text(node, MARKER)
    path = follower.directory / "data/governed/manifest"
    path.write_bytes(bytes(path.stat().st_size))
    (follower.directory / "data/preserved/1").mkdir(parents=True)
    follower.start_server()
    status = follower.wait_until_ready(20, check=False)
    assert follower.process.poll() is None, "the follower has exited"
    return status.returncode == 0, summarize_result(status)


run_case(run_scenario, "the follower is ready within 20 s of its restart")
