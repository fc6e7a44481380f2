"""A node without room for a realm must not answer with an older head after a missed transfer and its own restart.

Promise: READ-1. The node has served a head of the next station that the former one lacks, and then reaches only the
former one. An error is also correct. The control does not restart the node.
"""

from harness import IS_CONTROL, create_organization, run_case, transfer_realm, wait_until
from harness.scenarios.paused_mirror import PausedMirror

OBSERVATION_SECONDS = 25


def run_scenario():
    (next_station,) = create_organization("gamma")
    mirror = PausedMirror("gamma")
    transfer_realm(mirror.realm, next_station, "alpha")
    mirror.wait_for_served_head("gamma")
    mirror.station.stop_server()
    for index in range(3):
        mirror.post_message(f"post {index} at the next station", "gamma")
    served_number, numbers = mirror.wait_for_served_head("gamma"), []
    next_station.stop_server()
    mirror.station.start_server()
    mirror.station.wait_until_ready()
    if not IS_CONTROL:
        mirror.member.restart_server()

    def has_answered():
        numbers.append(mirror.read_head_number("beta"))
        return numbers[-1] is not None

    wait_until(has_answered, OBSERVATION_SECONDS)
    return numbers[-1] is None or numbers[-1] >= served_number, f"commit {numbers[-1]} after commit {served_number}"


run_case(run_scenario, "the head does not go back")
