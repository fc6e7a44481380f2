"""A full member must fetch the archived backlog of an idle station.

Promise: B-8. The member has paused gamma, whose backup is behind. It is frozen while alpha posts and archives a fifth
of its budget. In the control gamma takes no backup, so the member drops its commits.
"""

import signal

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    wait_for_manifest,
    wait_until,
)

BUDGET_BYTES = 160 << 20
STATION_TABLES = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
MEMBER_TABLE = '[storage]\ndisk_budget = "160 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    Organization("alpha", 3, tables=STATION_TABLES)
    (member,), (other_station,) = Organization("beta", tables=MEMBER_TABLE).nodes, Organization("gamma").nodes
    realm, paused = create_realm("project", "alpha", "beta"), create_realm("paused", "gamma", "beta")
    if not IS_CONTROL:
        other_station.run_command("station", "backup", "gamma.backup")
    post_filler(paused, "gamma", BUDGET_BYTES)
    if not IS_CONTROL:
        wait_until(lambda: "has used its share" in member.read_log(), 60, "the member pauses gamma")
    member.process.send_signal(signal.SIGSTOP)
    post_filler(realm, "alpha", BUDGET_BYTES // 5)
    event_id = run_json("post", realm, "THE-LAST-POST", "-c", "alpha")["event_id"]
    wait_for_manifest("THE-LAST-POST")
    member.process.send_signal(signal.SIGCONT)
    is_served = wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 70, interval_seconds=1)
    used_fraction = member.get_disk_usage()["used_bytes"] / BUDGET_BYTES
    stop_reason = run_json("realm", "show", realm, "-c", "beta").get("stop_reason")
    return is_served, f"use of the budget: {used_fraction:.1%}; {stop_reason=}"


run_case(run_scenario, "the member serves alpha's last post")
