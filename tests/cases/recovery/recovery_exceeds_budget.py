"""A recovery copies a realm's whole archived history into the mirror without asking the disk budget.

With --control the member has no disk budget, so the station pulls the history from it, which waits for room.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    invite_person,
    post_filler,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    sample_disk_usage,
    wait_until,
)

BUDGET_MIB = 32
STORAGE_TABLE = f'[storage]\ndisk_budget = "{BUDGET_MIB} MiB"\nmin_local_history = "5s"\n'
EXPECTED = f"data_directory stays within disk_budget = {BUDGET_MIB} MiB"


def run_scenario():
    (node,) = create_organization("alpha", tables=STORAGE_TABLE + create_archive_table("archive"))
    create_organization("beta", tables="" if IS_CONTROL else STORAGE_TABLE)
    run_cli("realm", "create", "project", "-c", "alpha")
    invite_person("beta", "project", "alpha")
    post_filler("project", "alpha", 160 << 20)
    time.sleep(8)
    node.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", "project", "after the backup", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status("project", event_id, "beta") == "available", 30, "the member has the last post")
    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "alpha.backup")
    sizes = sample_disk_usage(node)
    node.start_server()
    recovery = recover_station(node, "alpha", check=False)
    return max(sizes) <= BUDGET_MIB, (
        f"a peak of {max(sizes):.0f} MiB, from {sizes[0]:.0f} MiB at the start; "
        f"station recover exited with status {recovery.returncode}"
    )


run_case(run_scenario, EXPECTED)
