"""Recovers a realm with records of 1 MB each, whose first messages the member has dropped."""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_organization,
    get_doctor_line,
    invite_person,
    log_progress,
    post_filler,
    read_body_status,
    recover_station,
    run_cli,
    run_json,
    sample_disk_usage,
    wait_until,
)

BUDGET_MIB = 256 if IS_CONTROL else 128
STORAGE_TABLE = '[storage]\ndisk_budget = "{} MiB"\nmin_local_history = "2s"\n'
EXPECTED = "the station recovers, and serves the post after its backup within 60 s"


def recover_records(record_count, station_table=None):
    (node,) = create_organization("alpha", tables=station_table or STORAGE_TABLE.format(BUDGET_MIB))
    (member,) = create_organization("beta", tables=STORAGE_TABLE.format(record_count + 14))
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    post_filler("project", "alpha", 4 << 20)
    for index in range(record_count):
        run_cli("record", "put", "project", f"key-{index}", "--file", "-", "-c", "alpha", input="v" * 1_000_000)
    time.sleep(15)
    node.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", "project", "after the backup", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm_id, event_id, "beta") == "available", 30, "the member has the last post")
    log_progress(f"{get_doctor_line(node, 'disk')}; member: {get_doctor_line(member, 'disk')}")
    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "alpha.backup")
    sizes = sample_disk_usage(node)
    node.start_server()
    recovery = recover_station(node, "alpha", check=False)
    log_progress(f"station recover exited with status {recovery.returncode}: {recovery.stderr.strip()}")
    has_post = wait_until(lambda: read_body_status(realm_id, event_id, "alpha") == "available", 60)
    return has_post, (
        f"the read gives {read_body_status(realm_id, event_id, 'alpha')}; a peak of {max(sizes):.0f} MiB, "
        f"from {sizes[0]:.0f} MiB; station recover exited with status {recovery.returncode}"
    )
