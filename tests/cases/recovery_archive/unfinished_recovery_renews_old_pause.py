"""A pause that has ended must not return because the station's recovery is unfinished.

Promise: B-8. A kept realm uses 81% of the member's budget. The member has once paused alpha, has caught up and has
restarted. Alpha's recovery then skips gamma. In the control gamma reports, so the recovery finishes.
"""

import time

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    post_filler,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    wait_for_head,
    wait_until,
)

BUDGET_BYTES = 48 << 20
STATION_TABLES = '[storage]\nmin_local_history = "3s"\n' + create_archive_table("archive", "1s")
MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    alpha = Organization("alpha", 3, tables=STATION_TABLES)
    (member,), (partner,) = Organization("beta", tables=MEMBER_TABLE).nodes, Organization("gamma").nodes
    live, kept = create_realm("live", "alpha", "beta"), create_realm("kept", "gamma", "beta")
    create_realm("unrelated", "alpha", "gamma")
    member.restart_server(f'{MEMBER_TABLE}[federation.mirror_policy]\nkept_realms = ["{kept}"]\n')

    def get_used_fraction():
        return member.get_disk_usage()["used_bytes"] / BUDGET_BYTES

    def is_post_served(timeout_seconds):
        event_id = run_json("post", live, "probe", "-c", "alpha")["event_id"]
        is_available = lambda: read_body_status(live, event_id, "beta") == "available"
        return wait_until(is_available, timeout_seconds, interval_seconds=1)

    while get_used_fraction() < 0.805:
        post_filler(kept, "gamma", 1 << 20)
        wait_for_head(kept, partner, member)
        time.sleep(2 if get_used_fraction() > 0.74 else 0)
    post_filler(live, "alpha", 4 << 20)
    wait_until(lambda: "has used its share" in member.read_log(), 30, "the member pauses alpha")
    assert is_post_served(90), "the first pause has not ended"
    member.restart_server()
    assert is_post_served(60), "the member does not follow alpha after its restart"

    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        partner.stop_server()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station(*([] if IS_CONTROL else ["--wait", 2, "--skip-unreachable"]), check=False)
    retry_cli("post", live, "after the recovery", "-c", "alpha", timeout_seconds=90)
    is_served = is_post_served(30)
    stop_reason = run_json("realm", "show", live, "-c", "beta").get("stop_reason")
    return is_served, f"use of the budget: {get_used_fraction():.1%}; {stop_reason=}"


run_case(run_scenario, "the member serves a post within 30 s")
