"""Every node of a member that has no room for a station's realms must erase what is redacted in a closed one.

Promise: AUTH-10, FED-1. Another realm exceeds the member's `max_bytes_per_station`. The control sets no quota.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

MARKER = "POSTED-BY-MISTAKE"


def run_scenario():
    create_organization("alpha")
    quota_table = "" if IS_CONTROL else "[federation.mirror_policy]\nmax_bytes_per_station = 1000000\n"
    members = create_organization("beta", 3, tables=quota_table)
    realm, busy_realm = (create_realm(name, "alpha", "beta") for name in ("project", "busy"))
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    run_cli("realm", "close", realm, "-c", "alpha")

    def count_copies():
        return sum(bool(find_files_with(node.data_directory, MARKER)) for node in members)

    wait_until(lambda: count_copies() == 3, 30, "every node stores the post")
    post_filler(busy_realm, "alpha", 2 << 20)
    time.sleep(5)
    run_cli("message", "redact", realm, event_id, "-c", "alpha")
    wait_until(lambda: count_copies() == 0, 45, interval_seconds=1)
    return count_copies() == 0, f"{count_copies()} nodes have the text"


run_case(run_scenario, "within 45 s no node stores the text")
