"""A joiner must keep a former tenure until the new station's backup has it, also if the former station has no member.

Promise: OPS-6, B-8. The tenure exceeds the joiner's budget, and the first backup precedes the transfer. After the second
one, the replay must end. In the control the tenure is small.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    get_person_reference,
    invite_person,
    post_filler,
    read_body_status,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    transfer_realm,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"


def run_scenario():
    _, (station,) = create_organization("alpha"), create_organization("beta")
    (joiner,) = create_organization("gamma", tables=SMALL_TABLE)
    # The former station stays connected to the joiner.
    create_realm("other", "alpha", "gamma")
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha", "--role", "owner")
    run_json("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", (1 if IS_CONTROL else 24) << 20)
    run_cli("member", "leave", realm, "-c", "alpha")
    station.run_command("station", "backup", "first.backup")
    transfer_realm(realm, station, "beta")
    retry_cli("invite", get_person_reference("gamma"), realm, "-c", "beta")
    event_id = run_json("post", realm, "after the invitation", "-c", "beta")["event_id"]

    def is_replayed():
        return read_body_status(realm, event_id, "gamma") == "available"

    def is_paused():
        return "do not advance" in joiner.read_log()

    wait_until(lambda: is_paused() or is_replayed(), 120, "the end of the replay or a pause")
    is_kept = bool(find_files_with(joiner.data_directory, MARKER))
    station.run_command("station", "backup", "second.backup")
    has_joined = wait_until(is_replayed, 120)
    return is_kept and bool(has_joined), f"{is_kept=}, {has_joined=}"


run_case(run_scenario, "the joiner keeps the post until the second backup, and then ends its replay")
