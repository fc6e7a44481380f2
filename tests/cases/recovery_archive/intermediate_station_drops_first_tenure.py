"""A former station that replays a realm must keep the tenure before its own until the present station's backup has it.

Promise: OPS-6. The realm moves from alpha, which has no member, to beta and then to gamma, whose backup precedes that.
beta's node then loses its mirror and replays the realm with a small budget. In the control alpha keeps a member.
"""

import shutil

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    invite_person,
    post_filler,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    transfer_realm,
    wait_for_head,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFERS"


def run_scenario():
    (first_station,), (member,), (station,) = (create_organization(name) for name in ("alpha", "beta", "gamma"))
    # The first station stays connected to beta.
    create_realm("other", "alpha", "beta")
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha", "--role", "owner")
    run_json("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", 26 << 20)
    if not IS_CONTROL:
        run_cli("member", "leave", realm, "-c", "alpha")
    station.run_command("station", "backup", "gamma.backup")
    transfer_realm(realm, member, "beta")
    retry_cli("post", realm, "at beta", "-c", "beta")
    invite_person("gamma", realm, "beta")
    transfer_realm(realm, station, "beta")
    retry_cli("post", realm, "at gamma", "-c", "beta")

    def is_released(node):
        return not any(it["is_governed"] and it["realm"] == realm for it in node.get_disk_usage()["realms"])

    wait_until(lambda: is_released(first_station) and is_released(member), 120, "the releases")
    wait_for_head(realm, station, member)
    member.stop_server()
    shutil.rmtree(member.data_directory / "mirror")
    member.restart_server(SMALL_TABLE)

    def get_commit_number():
        return (member.get_operator_json(f"/realms/{realm}/head") or {}).get("commit_number", 0)

    def has_post():
        return bool(find_files_with(member.data_directory / "mirror", MARKER))

    wait_until(lambda: get_commit_number() >= 10, 90, "the member replays the post")
    # The first station's pages have no bodies, so the post's body can arrive after its commit.
    wait_until(has_post, 90, "the member stores the post's body")
    is_dropped = wait_until(lambda: not has_post(), 40, interval_seconds=1)
    return not is_dropped, f"{is_dropped=} at commit {get_commit_number()}"


run_case(run_scenario, "the member keeps the post")
