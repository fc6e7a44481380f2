"""A node of a former station never again serves a transferred realm that is larger than its budget.

Its mirror replays the realm from commit 0, and drops nothing while the replayed state names its own station.
The trigger is that one node is stopped during the transfer. With --replace its disk is replaced after the transfer
instead, and with --no-fault nothing happens to it. With --control the realm comes from a third station, and the disk is replaced.
"""

import shutil
import sys
import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_leader,
    get_doctor_line,
    invite_person,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'
EXPECTED = "within 60 s, all three nodes of alpha serve the realm's newest post"


def run_scenario():
    nodes = create_organization("alpha", 3, STORAGE_TABLE + create_archive_table("archive"))
    (destination,) = create_organization("beta")
    owner = "gamma" if IS_CONTROL else "alpha"
    if IS_CONTROL:
        create_organization("gamma")
    run_cli("realm", "create", "project", "-c", owner)
    for member in {"alpha", "beta"} - {owner}:
        invite_person(member, "project", owner)
    post_filler("project", owner, 64 << 20)
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    is_stopped = not {"--replace", "--no-fault"} & set(sys.argv)
    if is_stopped:
        follower.stop_server()

    realm_id = run_json("realm", "show", "project", "-c", owner)["id"]
    destination.run_command("station", "accept-transfer", realm_id, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", owner)
    event_id = run_json("post", "project", "after the transfer", "-c", "beta", "--retry-timeout", "60s")["event_id"]
    wait_until(
        lambda: (
            not any(realm["is_governed"] for realm in leader.get_disk_usage()["realms"])
            and read_body_status(realm_id, event_id, "alpha", leader) == "available"
        ),
        90,
        "alpha's leader mirrors the realm",
    )
    if "--replace" in sys.argv or (IS_CONTROL and is_stopped):
        follower.kill_server()
        shutil.rmtree(follower.directory / "data")
    if "--no-fault" not in sys.argv:
        follower.start_server()

    def list_statuses():
        return [read_body_status(realm_id, event_id, "alpha", node) for node in nodes]

    start_time = time.monotonic()
    has_passed = wait_until(lambda: list_statuses() == ["available"] * 3, 60)
    return has_passed, (
        f"after {time.monotonic() - start_time:.0f} s, the reads give {list_statuses()}; "
        f"{follower.directory}: {get_doctor_line(follower, 'disk')}; {get_doctor_line(follower, 'realms')[:330]}"
    )


run_case(run_scenario, EXPECTED)
