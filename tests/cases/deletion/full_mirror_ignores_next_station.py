"""A node without room must not serve a redacted body of a realm that was transferred while the node was stopped.

Promise: AUTH-10, FED-1. The former station is shut down after the transfer, and only the next station announces the
realm's head. The control keeps the former station running.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    find_files_with,
    read_body_status,
    run_case,
    run_cli,
    transfer_realm,
    wait_until,
)
from harness.scenarios.paused_mirror import PausedMirror

MARKER = "SECOND-TEXT"
TIMEOUT_SECONDS = 45


def run_scenario():
    (next_station,) = create_organization("gamma")
    mirror = PausedMirror("gamma")
    event_id = mirror.marker_ids[MARKER]
    mirror.member.stop_server()
    transfer_realm(mirror.realm, next_station, "alpha")
    run_cli("message", "redact", mirror.realm, event_id, "-c", "alpha")
    if not IS_CONTROL:
        mirror.station.stop_server()
    mirror.member.start_server()
    mirror.member.wait_until_ready()
    is_erased = wait_until(lambda: not find_files_with(mirror.member.data_directory, MARKER), TIMEOUT_SECONDS)
    status = read_body_status(mirror.realm, event_id, "beta")
    return is_erased and status != "available", f"the body is erased: {is_erased}, and reads as {status}"


run_case(run_scenario, f"within {TIMEOUT_SECONDS} s the member neither serves nor stores the text")
