"""A join stores the evidence of pages for which it has no room, passes the disk budget, and never continues.

Needs aiohttp and pynacl, for the SDK. The realm has 20,000 posts, each from another agent.
With --control they come from 100 agents.
"""

import os

from harness import (
    IS_CONTROL,
    create_organization,
    get_person_reference,
    post_from_agents,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    sample_disk_usage,
    wait_until,
)

BUDGET_MIB = int(os.getenv("BUDGET_MIB", 16))
STORAGE_TABLE = f'[storage]\ndisk_budget = "{BUDGET_MIB} MiB"\nmin_local_history = "2s"\n'
EXPECTED = f"the new member stays within {BUDGET_MIB} MiB, serves the newest post within 75 s, and can create a realm"


def run_scenario():
    (station,) = create_organization("alpha")
    (joiner,) = create_organization("beta", tables=STORAGE_TABLE)
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    post_from_agents(station, "alpha", realm_id, 20_000, 100 if IS_CONTROL else 20_000, 4000)
    event_id = run_json("post", "project", "the newest post", "-c", "alpha")["event_id"]
    sizes = sample_disk_usage(joiner)
    run_cli("invite", get_person_reference("beta"), "project", "-c", "alpha")
    has_post = wait_until(lambda: read_body_status(realm_id, event_id, "beta") == "available", 75, interval_seconds=1)
    creation = run_cli("realm", "create", "own", "-c", "beta", "--retry-timeout", "5s", check=False)
    event_count = sum(realm["event_count"] for realm in joiner.get_disk_usage()["realms"] if not realm["is_governed"])
    return max(sizes) <= BUDGET_MIB and has_post and creation.returncode == 0, (
        f"a peak of {max(sizes):.1f} MiB, and {sizes[-1]:.1f} MiB at the end; {event_count} events replayed; has_post={has_post}; "
        f"realm create exited with status {creation.returncode} {creation.stderr.strip()[-50:]}"
    )


run_case(run_scenario, EXPECTED)
