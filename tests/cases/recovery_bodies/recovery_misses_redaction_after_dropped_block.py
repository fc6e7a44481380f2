"""A recovery undoes a closed realm's redaction if the member that holds it has dropped some of the lost commits.

AUTH-10, AUTH-11; recovery.md (a report includes the redactions of closed realms). That member reports before the
import, and a second member, which was down during the redaction, returns the commits. With `--control` no member drops
history. `--skip` lets the station sign before the second member returns.
"""

import sys

from harness import (
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
    find_files_with,
    hide_backups,
    log_progress,
    post_filler,
    read_body_status,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

MEMBER_TABLES = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
DROPPED_MARKER, REDACTED_MARKER = "DROPPED-MARKER", "REDACTED-MARKER"


def run_scenario():
    hide_backups()
    (node,) = create_organization("alpha")
    (member,) = create_organization("beta", tables="" if IS_CONTROL else MEMBER_TABLES)
    (other_member,) = create_organization("gamma")
    realm = create_realm("project", "alpha", "beta", "gamma")
    node.run_command("station", "backup", "alpha.backup")
    run_cli("post", realm, DROPPED_MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with(member.directory / "data", DROPPED_MARKER), 30, "the member stores the post")
    post_filler(realm, "alpha", 30 << 20)
    wait_until(lambda: IS_CONTROL or not find_files_with(member.directory / "data", DROPPED_MARKER), 60, "the drop")
    post_id = run_json("post", realm, REDACTED_MARKER, "-c", "alpha")["event_id"]
    run_cli("realm", "close", realm, "-c", "alpha")
    head_path = f"/realms/{realm}/head"
    head = node.get_operator_json(head_path)
    wait_until(lambda: all(peer.get_operator_json(head_path) == head for peer in (member, other_member)), 30, "heads")
    other_member.stop_server()
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    wait_until(lambda: read_body_status(realm, post_id, "beta") != "available", 20, "the member has the redaction")

    restore_backup(node, "alpha.backup")
    command = build_recover_arguments(certify_key(node, "alpha"))
    node.run_command(*command, "--wait", 6, *["--skip-unreachable"] * ("--skip" in sys.argv), check=False)
    other_member.start_server()
    log_progress(summarize_result(node.run_command(*command, "--wait", 40)))
    wait_until(lambda: read_body_status(realm, post_id, "alpha") == "redacted", 20)
    statuses = {name: read_body_status(realm, post_id, name) for name in ("alpha", "beta", "gamma")}
    return statuses["alpha"] == statuses["beta"], f"the body's statuses: {statuses}"


run_case(run_scenario, "the redacted body stays unreadable at the recovered station")
