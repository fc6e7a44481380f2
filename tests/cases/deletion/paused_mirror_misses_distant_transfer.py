"""After its restart, a mirror without room must follow a transfer that is more than a page of commits ahead.

Promise: AUTH-8, AUTH-10, OPS-9. The former station has rotated its key since. In the control it has not.
"""

from harness import (
    IS_CONTROL,
    certify_key,
    create_organization,
    post_filler,
    run_cli,
    run_comparison_case,
    transfer_realm,
)
from harness.scenarios.paused_mirror import PausedMirror


def run_scenario():
    (next_station,) = create_organization("gamma")
    mirror = PausedMirror("gamma")
    post_filler(mirror.realm, "alpha", 3 << 20)
    transfer_realm(mirror.realm, next_station, "alpha")
    mirror.post_message("at the next station", "gamma")
    mirror.wait_for_served_head("gamma")
    mirror.member.stop_server()
    if not IS_CONTROL:
        mirror.station.run_command("station", "install-key", certify_key(mirror.station, "alpha"))
    mirror.member.restart_server()
    options = ["-c", "beta", "--retry-timeout", "40s"]
    return "", run_cli("message", "redact", mirror.realm, mirror.own_ids[0], *options, check=False).stderr


run_comparison_case(run_scenario)
