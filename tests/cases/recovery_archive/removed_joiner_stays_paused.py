"""A backup must let a paused joiner resume, also if it was removed from the transferred realm in its replay.

Promise: B-8. The former tenure exceeds the joiner's budget. The former station also governs another realm of the joiner.
In the control the joiner is not removed.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_person_reference,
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


def run_scenario():
    _, (station,) = create_organization("alpha"), create_organization("beta")
    (joiner,) = create_organization("gamma", tables=SMALL_TABLE)
    realm, other_realm = create_realm("project", "alpha", "beta"), create_realm("other", "alpha", "gamma")
    post_filler(realm, "alpha", 26 << 20)
    station.run_command("station", "backup", "first.backup")
    transfer_realm(realm, station, "alpha")
    retry_cli("invite", get_person_reference("gamma"), realm, "-c", "alpha")

    def get_commit_number(node):
        return (node.get_operator_json(f"/realms/{realm}/head") or {}).get("commit_number", 0)

    is_replayed = lambda: get_commit_number(joiner) >= get_commit_number(station)
    wait_until(lambda: "do not advance" in joiner.read_log() or is_replayed(), 120, "a pause or the end of the replay")
    if not IS_CONTROL:
        run_cli("member", "remove", realm, get_person_reference("gamma"), "-c", "alpha")
    station.run_command("station", "backup", "second.backup")
    event_id = run_json("post", other_realm, "after the second backup", "-c", "alpha")["event_id"]
    is_following = wait_until(lambda: read_body_status(other_realm, event_id, "gamma") == "available", 60)
    return is_following, f"{is_following=}, the replay is at commit {get_commit_number(joiner)}"


run_case(run_scenario, "the joiner follows the other realm after the second backup")
