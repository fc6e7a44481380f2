"""A member that has paused one station must follow another one whose `min_local_history` needs a tenth of its budget.

Promise: B-8, OPS-11. The first realm exceeds the member's budget, and is older than `min_local_history`. In the control
its station's store stays mounted.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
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
from harness.scenarios.paused_station import STATION_TABLES

BUDGET_MIB = 64


def build_member_table(min_local_history):
    settings = f'disk_budget = "{BUDGET_MIB} MiB"\nmin_local_history = "{min_local_history}"\n'
    return f"[storage]\n{settings}checkpoint_interval_seconds = 1\n"


def run_scenario():
    create_organization("alpha", tables=STATION_TABLES)
    (member,) = create_organization("beta", tables=build_member_table("2s"))
    create_organization("gamma")
    paused_realm, realm = create_realm("paused", "alpha", "beta"), create_realm("project", "gamma", "beta")
    run_json("post", paused_realm, "ARCHIVED", "-c", "alpha")
    wait_for_manifest("ARCHIVED")
    if not IS_CONTROL:
        Path("archive").rename("unmounted")
    post_filler(paused_realm, "alpha", BUDGET_MIB + 2 << 20)
    event_id = run_json("post", paused_realm, "the last post", "-c", "alpha")["event_id"]

    def has_settled():
        if IS_CONTROL:
            return read_body_status(paused_realm, event_id, "beta") == "available"
        return "has used its share" in (get_doctor_line(member, "realms") or "")

    wait_until(has_settled, 120, "the member has paused or followed the first realm", 2)
    member.restart_server(build_member_table("10m"))
    post_filler(realm, "gamma", BUDGET_MIB // 10 << 20)
    event_id = run_json("post", realm, "the last post", "-c", "gamma")["event_id"]
    is_current = wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 40)
    used_bytes = member.get_disk_usage()["used_bytes"]
    return bool(is_current), f"{used_bytes} bytes are used; doctor: {get_doctor_line(member, 'realms')}"


run_case(run_scenario, "the member serves the other station's last post")
