"""A mirror counts history that it has already dropped against the station's disk share, and pauses the realm.

A kept realm uses 81% of a member's budget. Another station posts 256 KiB/s, which the member drops after 2 s,
so its disk use stays below 86%. The control's kept realm uses 70%.
"""

import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    log_progress,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

BUDGET_BYTES = 128 << 20
KEPT_FRACTION = 0.70 if IS_CONTROL else 0.81
STORAGE_TABLE = '[storage]\ndisk_budget = "128 MiB"\nmin_local_history = "2s"\n'


def run_scenario():
    create_organization("alpha")
    (member,) = create_organization("beta", tables=STORAGE_TABLE)
    create_organization("gamma")
    live, kept = create_realm("live", "alpha", "beta"), create_realm("kept", "gamma", "beta")
    member.restart_server(f'{STORAGE_TABLE}[federation.mirror_policy]\nkept_realms = ["{kept}"]\n')

    def get_used_fraction():
        return member.get_disk_usage()["used_bytes"] / BUDGET_BYTES

    while get_used_fraction() < KEPT_FRACTION:
        post_filler(kept, "gamma", 1 << 20)
        time.sleep(2 if get_used_fraction() > KEPT_FRACTION - 0.03 else 0)
    fractions = []
    for _ in range(70):
        run_cli("post", live, "--lines", "--file", "-", "-c", "alpha", input=("f" * 16384 + "\n") * 16)
        time.sleep(1)
        fractions.append(get_used_fraction())
    log_progress(" ".join(f"{fraction * 100:.1f}" for fraction in fractions))
    post_id = run_json("post", live, "last", "-c", "alpha")["event_id"]
    is_available = wait_until(lambda: read_body_status(live, post_id, "beta") == "available", 40, interval_seconds=1)
    pause_count = Path(f"{member.directory}.log").read_text().count("has used its share")
    return is_available and not pause_count, (
        f"the last post at beta: {read_body_status(live, post_id, 'beta')}; {pause_count} pauses; "
        f"use of the budget: at most {max(fractions):.1%}, now {get_used_fraction():.1%}; "
        f"{get_doctor_line(member, 'realms')}"
    )


run_case(run_scenario, "the member never pauses the realm, and serves the last post within 40 s")
