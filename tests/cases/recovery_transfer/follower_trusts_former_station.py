"""A follower of a restored member must not serve a state from before a transfer.

As `lost_floors_trust_former_station`, but gamma has three nodes. One is restored from the backup, the others start with an
empty `data/`, and every later read goes to one follower. Needs root for the loop device. `--control` leaves out alpha's rollback.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    find_leader,
    get_person_reference,
    move_data_to_volume,
    move_identity_to_volume,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    transfer_realm,
    wait_until,
)


def run_scenario():
    volumes = []
    prepare_node = lambda node: volumes.extend([move_identity_to_volume(node), move_data_to_volume(node)])
    (former,) = create_organization("alpha", prepare_node=prepare_node)
    (current,), members = create_organization("beta"), create_organization("gamma", 3)
    add_person("dismissed", "gamma", members)
    realm = create_realm("project", "alpha", "beta", "gamma", "dismissed")
    post_id = run_json("post", realm, "confidential", "-c", "alpha")["event_id"]
    for volume in volumes:
        volume.take_snapshot()
    transfer_realm(realm, current, "alpha")
    retry_cli("member", "remove", realm, get_person_reference("dismissed"), "-c", "alpha")
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    list_statuses = lambda node: {
        context: read_body_status(realm, post_id, context, node) for context in ("gamma", "dismissed")
    }
    leader = find_leader(members)
    followers = [node for node in members if node is not leader]
    wait_until(
        lambda: list_statuses(followers[0]) == {"gamma": "redacted", "dismissed": "not_realm_member"},
        30,
        "a follower serves the redaction",
    )
    leader.run_command("station", "backup", "gamma.backup")

    for node in (current, *members, former):
        node.kill_server()
    if not IS_CONTROL:
        for volume in volumes:
            volume.restore_snapshot()
    former.start_server()
    former.wait_until_ready()
    for node in followers:
        shutil.rmtree(node.directory / "data")
        node.start_server()
    restore_backup(leader, "gamma.backup")
    recover_station(leader, "gamma", "--wait", 5, "--skip-unreachable")
    leader = find_leader(members)
    follower = next(node for node in followers if node is not leader)
    deadline = time.monotonic() + 25
    while "available" not in (statuses := list_statuses(follower)).values() and time.monotonic() < deadline:
        time.sleep(0.25)
    return "available" not in statuses.values(), f"gamma's follower answers {statuses}"


run_case(run_scenario, "gamma's follower never serves the redacted text again: it answers redacted or replica_behind")
