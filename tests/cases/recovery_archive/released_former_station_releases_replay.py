"""A member that replays a transferred realm must keep what the new station's backup lacks, also beside a released one.

Promise: OPS-6. The former station runs 6391ee76, and its tenure exceeds the member's budget. The new station's last backup
precedes the transfer. In the control the former station runs this version.
"""

from harness import (
    BINARY_6391EE76,
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    get_person_reference,
    post_filler,
    retry_cli,
    run_case,
    run_json,
    transfer_realm,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"


def run_scenario():
    create_organization("alpha", binary=None if IS_CONTROL else BINARY_6391EE76)
    (station,), (member,) = create_organization("beta"), create_organization("gamma", tables=MEMBER_TABLE)
    realm = create_realm("project", "alpha", "beta")
    run_json("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", 26 << 20)
    station.run_command("station", "backup", "beta.backup")
    transfer_realm(realm, station, "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    retry_cli("invite", get_person_reference("gamma"), realm, "-c", "alpha")

    def get_commit_number():
        return (member.get_operator_json(f"/realms/{realm}/head") or {}).get("commit_number", 0)

    def is_dropped():
        return not find_files_with(member.data_directory, MARKER)

    wait_until(lambda: get_commit_number() >= 10, 90, "the member replays the post")
    wait_until(lambda: "do not advance" in member.read_log() or is_dropped(), 120, "a pause or a drop", 1)
    is_kept = not is_dropped()
    return is_kept, f"{is_kept=}"


run_case(run_scenario, "the member keeps the post")
