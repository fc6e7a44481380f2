"""Sixteen concurrent lookups of an unknown post each download the realm's dropped history, and block other realms' reads.

Promise: dropping.md: pages read across the boundary. Lookups that scan the dropped blocks can occupy all 16 fetch slots.
The link carries 4 MB/s. `--control` sends one lookup at a time.
"""

import os
import threading
import time

from harness import IS_CONTROL, run_comparison_case
from harness.scenarios.dropped_lookups import Member

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 25))


def check_dropped_reads():
    member = Member(80, 500_000)
    member.restart_node()
    member.link.bytes_per_second, member.link.byte_count = int(os.environ.get("BYTES_PER_SECOND", 4_000_000)), 0
    deadline, results = time.monotonic() + DURATION_SECONDS, []

    def look_up_unknown_post():
        status = None
        while status != 404 and time.monotonic() < deadline:
            status, *_ = member.send_get(f"{member.realm}/events?message={'ab' * 32}")
            time.sleep(0.05)
        results.append(status)

    threads = [threading.Thread(target=look_up_unknown_post) for _ in range(1 if IS_CONTROL else 16)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    statuses = []
    while time.monotonic() < deadline and 200 not in statuses:
        statuses.append(member.send_get(f"{member.other_realm}/events")[0])
        time.sleep(0.5)
    for thread in threads:
        thread.join()
    print(f"{member.link.byte_count >> 20} MiB on the link; last error: {member.last_problem.get('detail')}")
    actual = {"failed pages of another realm": statuses.count(503), "lookups": sorted(set(results))}
    return {"failed pages of another realm": 0, "lookups": [404]}, actual


run_comparison_case(check_dropped_reads)
