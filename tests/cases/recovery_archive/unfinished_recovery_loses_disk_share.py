"""A full member must follow a station whose recovery is unfinished and whose archive is current.

Promise: B-8. The member has paused gamma, whose backup is behind. Alpha's recovery has skipped delta, and alpha posts
192 KiB/s, which it archives and the member drops. In the control delta reports, so the recovery finishes.
"""

import time

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    get_doctor_line,
    log_progress,
    post_filler,
    post_lines,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    wait_until,
)

BUDGET_BYTES = 64 << 20
STATION_TABLES = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
MEMBER_TABLE = '[storage]\ndisk_budget = "64 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    alpha = Organization("alpha", 3, tables=STATION_TABLES)
    (member,) = Organization("beta", tables=MEMBER_TABLE).nodes
    (other_station,), (partner,) = Organization("gamma").nodes, Organization("delta").nodes
    live, paused = create_realm("live", "alpha", "beta"), create_realm("paused", "gamma", "beta")
    create_realm("unrelated", "alpha", "delta")
    other_station.run_command("station", "backup", "gamma.backup")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        partner.stop_server()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station(*([] if IS_CONTROL else ["--wait", 2, "--skip-unreachable"]), check=False)
    retry_cli("post", live, "after the recovery", "-c", "alpha", timeout_seconds=90)
    post_filler(paused, "gamma", 64 << 20)
    wait_until(lambda: "has used its share" in member.read_log(), 60, "the member pauses gamma")

    fractions = []
    for _ in range(50):
        post_lines(live, "alpha", ["f" * 16384] * 12)
        time.sleep(1)
        fractions.append(member.get_disk_usage()["used_bytes"] / BUDGET_BYTES)
    log_progress(" ".join(f"{fraction * 100:.1f}" for fraction in fractions))
    event_id = run_json("post", live, "last", "-c", "alpha")["event_id"]
    is_available = wait_until(lambda: read_body_status(live, event_id, "beta") == "available", 30, interval_seconds=1)
    return is_available, (
        f"the last post at beta: {read_body_status(live, event_id, 'beta')}; use of the budget: {fractions[0]:.1%}, "
        f"then {fractions[-1]:.1%}; {get_doctor_line(member, 'realms')}"
    )


run_case(run_scenario, "the member serves alpha's last post within 30 s")
