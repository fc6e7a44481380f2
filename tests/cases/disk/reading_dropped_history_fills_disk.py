"""One audit export at a member takes its node over the disk budget, and the node never frees that space.

It then takes no commits of other stations, and its own station refuses content. Needs aiohttp and pynacl, for the SDK.
The realm has 20,000 posts, each from another agent. With --control they come from 100 agents.
With --restart the node is restarted after the export.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    create_organization,
    invite_person,
    post_filler,
    post_from_agents,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    sample_disk_usage,
    wait_until,
)

BUDGET_MIB = 16
STORAGE_TABLE = f'[storage]\ndisk_budget = "{BUDGET_MIB} MiB"\nmin_local_history = "2s"\n'
EXPECTED = (
    f"the member stays within {BUDGET_MIB} MiB, and after the export gets a new post within 40 s and can create a realm"
)


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta", tables=STORAGE_TABLE)
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha", "--role", "admin")
    post_from_agents(station, "alpha", realm_id, 20_000, 100 if IS_CONTROL else 20_000, 4000)
    post_filler("project", "alpha", 30 << 20)
    event_id = run_json("post", "project", "before the export", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm_id, event_id, "beta") == "available", 40, "the member is current")
    time.sleep(10)

    sizes = sample_disk_usage(member)
    run_cli("audit", "export", "--realm", "project", "-o", "project.audit", "-c", "beta")
    if "--restart" in sys.argv:
        member.stop_server()
        member.start_server()
    time.sleep(3)
    event_id = run_json("post", "project", "after the export", "-c", "alpha")["event_id"]
    has_post = wait_until(lambda: read_body_status(realm_id, event_id, "beta") == "available", 40, interval_seconds=1)
    creation = run_cli("realm", "create", "own", "-c", "beta", "--retry-timeout", "5s", check=False)
    return max(sizes) <= BUDGET_MIB and has_post and creation.returncode == 0, (
        f"{sizes[0]:.1f} MiB before the export, a peak of {max(sizes):.1f} MiB, and {sizes[-1]:.1f} MiB at the end; has_post={has_post}; "
        f"realm create exited with status {creation.returncode} {creation.stderr.strip()[-50:]}"
    )


run_case(run_scenario, EXPECTED)
