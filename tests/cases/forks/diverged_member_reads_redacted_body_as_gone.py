"""A member whose realm has stopped must not report a dropped body as `gone` after the station has redacted it.

The member diverges because a recovery reopens the realm without it. In the control it takes part in the recovery.
"""

from harness import (
    IS_CONTROL,
    get_doctor_line,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    wait_for_head,
    wait_until,
)
from harness.scenarios.dropped_lookups import Member


def run_scenario():
    member = Member(40, 500_000)
    station, realm, event_id = member.station, member.realm, member.posts[0]
    is_dropped = lambda: read_body_status(realm, "ab" * 32, "beta") == "unverified_absence"
    wait_until(is_dropped, 60, interval_seconds=1)
    commit_count = station.get_operator_json(f"/realms/{realm}/head")["commit_number"] + 1
    station.run_command("station", "backup", "alpha.backup")
    run_cli("post", realm, "after the backup", "-c", "alpha")
    wait_for_head(realm, station, member.node)
    if not IS_CONTROL:
        member.node.stop_server()
    restore_backup(station, "alpha.backup")
    options = ["--wait", 2, "--skip-unreachable", "--reopen", f"{realm}@{commit_count}"]
    recover_station(station, "alpha", *([] if IS_CONTROL else options))
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    member.node.restart_server()
    if not IS_CONTROL:
        wait_until(lambda: "diverged" in (get_doctor_line(member.node, "realms") or ""), 60, interval_seconds=1)
    retry_cli("message", "redact", realm, event_id, "-c", "alpha")
    statuses = set()

    def is_gone():
        statuses.add(read_body_status(realm, event_id, "beta"))
        return "gone" in statuses

    return not wait_until(is_gone, 5 if IS_CONTROL else 30, interval_seconds=1), f"the reads give {statuses}"


run_case(run_scenario, "no read gives `gone`")
