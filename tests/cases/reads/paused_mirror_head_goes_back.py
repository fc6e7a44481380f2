"""A node without room for a realm must not answer with an older head after its restart.

Promise: P2. The node has served the station's last head, which it keeps only in memory. An error is also correct. The
control does not restart the node.
"""

import json

from harness import IS_CONTROL, run_case, run_cli, wait_until
from harness.scenarios.paused_mirror import PausedMirror


def run_scenario():
    mirror = PausedMirror()

    def read_commit_number(context):
        options = ["--id", mirror.realm, "-c", context, "--json", "--retry-timeout", "5s"]
        result = run_cli("events", mirror.realm, *options, check=False)
        return None if result.returncode else json.loads(result.stdout)["head"]["commit_number"]

    served_number = read_commit_number("alpha")
    wait_until(lambda: read_commit_number("beta") == served_number, 30, "the member serves the station's head")
    # Without its station, the restarted member cannot read the missed commits again.
    mirror.station.stop_server()
    if not IS_CONTROL:
        mirror.member.restart_server()
    number = read_commit_number("beta")
    return number is None or number >= served_number, f"commit {number} after commit {served_number}"


run_case(run_scenario, "the head does not go back")
