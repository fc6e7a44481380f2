"""A restored member serves a state from before a transfer, with a redacted text and to a removed member.

The former station alpha has been rolled back to a block-level snapshot from before the transfer, and the new station beta is down.
gamma is restored with `--skip-unreachable`, replays the realm from alpha and accepts alpha's head. Needs root for the loop device.
`--control` leaves out alpha's rollback.
"""

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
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
    (current,), (member,) = create_organization("beta"), create_organization("gamma")
    add_person("dismissed", "gamma", [member])
    realm = create_realm("project", "alpha", "beta", "gamma", "dismissed")
    post_id = run_json("post", realm, "confidential", "-c", "alpha")["event_id"]
    for volume in volumes:
        volume.take_snapshot()
    transfer_realm(realm, current, "alpha")
    retry_cli("member", "remove", realm, get_person_reference("dismissed"), "-c", "alpha")
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    list_statuses = lambda: {context: read_body_status(realm, post_id, context) for context in ("gamma", "dismissed")}
    wait_until(
        lambda: list_statuses() == {"gamma": "redacted", "dismissed": "not_realm_member"},
        30,
        "gamma serves the redaction",
    )
    member.run_command("station", "backup", "gamma.backup")

    for node in (current, member, former):
        node.kill_server()
    if not IS_CONTROL:
        for volume in volumes:
            volume.restore_snapshot()
    former.start_server()
    former.wait_until_ready()
    restore_backup(member, "gamma.backup")
    recover_station(member, "gamma", "--wait", 5, "--skip-unreachable")
    wait_until(lambda: "available" in list_statuses().values(), 20)
    statuses = list_statuses()
    return "available" not in statuses.values(), f"gamma's node answers {statuses}"


run_case(run_scenario, "gamma's node never serves the redacted text again: it answers redacted or replica_behind")
