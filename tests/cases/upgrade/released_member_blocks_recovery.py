"""A recovery ends although the station lacks a body in history that a running member of 0.3.0 has dropped.

OPS-6. The station loses that body in an earlier recovery, under 0.3.0. With `--control` the member runs this version.
"""

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    certify_key,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

MEMBER_TABLES = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
DROPPED_MARKER, KEPT_MARKER = "DROPPED-MARKER", "KEPT-MARKER"


def run_scenario():
    (node,) = create_organization("alpha", binary=BINARY_0_3_0)
    (member,) = create_organization("beta", tables=MEMBER_TABLES, binary=None if IS_CONTROL else BINARY_0_3_0)
    realm = create_realm("project", "alpha", "beta")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    node.run_command("station", "backup", "first.backup")
    for _ in range(3):
        run_cli("post", "project/private", "only the station holds this body", "-c", "alpha")
    run_cli("post", realm, DROPPED_MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with(member.directory / "data", DROPPED_MARKER), 30, "the member stores the post")
    restore_backup(node, "first.backup")
    node.run_command("station", "recover", certify_key(node, "alpha"))
    node.binary = BINARY
    node.restart_server()

    post_filler(realm, "alpha", 30 << 20)
    wait_until(lambda: not find_files_with(member.directory / "data", DROPPED_MARKER), 60, "the member drops the post")
    node.run_command("station", "backup", "second.backup")
    post_id = run_json("post", realm, KEPT_MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: find_files_with(member.directory / "data", KEPT_MARKER), 60, "the member stores the last post")
    restore_backup(node, "second.backup")
    result = recover_station(node, "alpha", "--wait", 40, check=False)
    return result.returncode == 0 and read_body_status(realm, post_id, "alpha") == "available", summarize_result(result)


run_case(run_scenario, "`station recover` ends, and the station serves the post after its backup")
