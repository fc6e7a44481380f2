"""A member that replays a transferred realm must keep the commits that the new station's last backup lacks.

Promise: OPS-6. No station has an archive, and that backup precedes the transfer. The former tenure exceeds the member's
budget. In the control the present tenure does.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    get_person_reference,
    post_filler,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    transfer_realm,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"


def run_scenario():
    _, (station,) = create_organization("alpha"), create_organization("beta")
    (member,) = create_organization("gamma", tables=MEMBER_TABLE)
    realm = create_realm("project", "alpha", "beta")
    run_json("post", realm, MARKER, "-c", "alpha")
    if not IS_CONTROL:
        post_filler(realm, "alpha", 26 << 20)
    station.run_command("station", "backup", "beta.backup")
    transfer_realm(realm, station, "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    if IS_CONTROL:
        post_filler(realm, "beta", 26 << 20)
    retry_cli("invite", get_person_reference("gamma"), realm, "-c", "alpha")

    def get_commit_number():
        return (member.get_operator_json(f"/realms/{realm}/head") or {}).get("commit_number", 0)

    wait_until(lambda: get_commit_number() >= 10, 90, "the member replays the post")
    is_paused = lambda: "do not advance" in member.read_log()
    wait_until(lambda: is_paused() or not find_files_with(member.data_directory, MARKER), 120, "a pause or a drop", 1)
    is_kept = bool(find_files_with(member.data_directory, MARKER))
    station.run_command("station", "backup", "second.backup")
    event_id = run_json("post", realm, "after the second backup", "-c", "beta")["event_id"]
    has_joined = wait_until(lambda: read_body_status(realm, event_id, "gamma") == "available", 120)
    return is_kept and bool(has_joined), f"{is_kept=}, {has_joined=}"


run_case(run_scenario, "the member keeps the post until the second backup, and then ends its replay")
