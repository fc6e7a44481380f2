"""A member above 80% of its budget must fetch a new realm whose history it can drop.

Promise: B-8. The member has paused gamma, whose backup is behind, and is invited to a realm of alpha with 12 MiB of
history. In the control the history has 1 MiB.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    get_person_reference,
    post_filler,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    wait_until,
)

BUDGET_BYTES = 64 << 20
MEMBER_TABLE = '[storage]\ndisk_budget = "64 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    Organization("alpha", 3)
    (member,), (other_station,) = Organization("beta", tables=MEMBER_TABLE).nodes, Organization("gamma").nodes
    realm, paused = create_realm("project", "alpha"), create_realm("paused", "gamma", "beta")
    post_filler(realm, "alpha", (1 if IS_CONTROL else 12) << 20)
    event_id = run_json("post", realm, "the last post", "-c", "alpha")["event_id"]
    other_station.run_command("station", "backup", "gamma.backup")
    post_filler(paused, "gamma", BUDGET_BYTES)
    wait_until(lambda: "has used its share" in member.read_log(), 60, "the member pauses gamma")
    retry_cli("invite", get_person_reference("beta"), realm, "-c", "alpha")
    is_served = wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 40, interval_seconds=1)
    used_fraction = member.get_disk_usage()["used_bytes"] / BUDGET_BYTES
    return is_served, f"use of the budget: {used_fraction:.1%}; the post: {read_body_status(realm, event_id, 'beta')}"


run_case(run_scenario, "the member serves the post within 40 s")
