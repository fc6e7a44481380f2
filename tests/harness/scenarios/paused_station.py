"""The scenario in which a full member pauses a station whose store is unmounted, and follows another one."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    create_archive_table,
    create_organization,
    create_realm,
    get_doctor_line,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    wait_for_manifest,
    wait_until,
)

STATION_TABLES = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
MEMBER_TABLE = '[storage]\ndisk_budget = "128 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_paused_station_case(has_outage, restart_count, restarts_at_pause=False):
    def run_scenario():
        create_organization("alpha", tables=STATION_TABLES)
        (member,) = create_organization("beta", tables=MEMBER_TABLE)
        create_organization("gamma")
        paused_realm, realm = create_realm("paused", "alpha", "beta"), create_realm("project", "gamma", "beta")
        run_json("post", paused_realm, "ARCHIVED", "-c", "alpha")
        wait_for_manifest("ARCHIVED")
        if has_outage:
            Path("archive").rename("unmounted")
        with ThreadPoolExecutor(1) as pool:
            posts = pool.submit(post_filler, paused_realm, "alpha", 130 << 20)
            if restarts_at_pause:
                wait_until(lambda: "has used its share" in member.read_log(), 300, "the pause", 0.01)
                member.restart_server()
                time.sleep(16)
            posts.result()
        for _ in range(restart_count):
            member.restart_server()
            # History uses a station's share after it has waited 10 s for room.
            time.sleep(16)
        post_filler(realm, "gamma", 50 << 20)
        event_id = run_json("post", realm, "the last post", "-c", "gamma")["event_id"]
        is_current = wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 90)
        used_bytes = member.get_disk_usage()["used_bytes"]
        return bool(is_current), f"{used_bytes} bytes are used; doctor: {get_doctor_line(member, 'realms')}"

    run_case(run_scenario, "the member serves the other station's last post")
