"""Another organization's clock must not postpone expiry at a station whose own three clocks are right.

Promise: AUTH-12, RET-1, B-9. One follower reboots while its siblings keep running. The only other organization's clock
is an hour behind, and is right in the control.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    enable_faketime,
    find_leader,
    read_body_status,
    run_case,
    run_json,
    set_clock_offset,
    simulate_reboot,
    wait_until,
)

RETENTION_SECONDS = 45
# A step counts only if the retention record is over 30 s old.
REBOOT_SECONDS = 32


def run_scenario():
    nodes = create_organization("alpha", 3, f'[storage]\nmessage_retention = "{RETENTION_SECONDS}s"\n', enable_faketime)
    (peer,) = create_organization("beta", prepare_node=enable_faketime)
    set_clock_offset(peer, "+0" if IS_CONTROL else "-1h")
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, "a message", "-c", "alpha")["event_id"]
    expiry_time = time.monotonic() + RETENTION_SECONDS
    time.sleep(REBOOT_SECONDS)
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    simulate_reboot(follower)
    follower.restart_server()
    is_gone = lambda: read_body_status(realm, event_id, "alpha", leader) == "gone"
    has_expired = wait_until(is_gone, max(expiry_time - time.monotonic(), 0) + 15, interval_seconds=1)
    return bool(has_expired), "the message is gone" if has_expired else "the message is available 15 s after its expiry"


run_case(run_scenario, "the message is gone")
