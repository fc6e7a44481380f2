"""A skipped member stays on another history without a warning if it first reports in a second recovery.

B-3; recovery.md, Late reports. It then reports before the station signs, so the station cannot certify a proof yet.
With `--control` the member reports in the first recovery.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    invite_person,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    wait_until,
)


def run_scenario():
    (node,), (member,) = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "first.backup")
    invite_person("beta", "project", "alpha")
    retry_cli("post", realm, "in the lost history", "-c", "beta")
    member.stop_server()
    restore_backup(node, "first.backup")
    recover_station(node, "alpha", "--wait", 2, "--skip-unreachable", "--reopen-all")
    for _ in range(5):
        retry_cli("post", realm, "after the first recovery", "-c", "alpha")
    if IS_CONTROL:
        member.start_server()
    else:
        node.run_command("station", "backup", "reopened.backup")
        restore_backup(node, "reopened.backup")
        member.start_server()
        recover_station(node, "alpha")
    # `doctor` has no such line while the node starts.
    has_stopped = wait_until(lambda: "diverged" in (get_doctor_line(member, "realms") or ""), 30, interval_seconds=1)
    has_warning = wait_until(lambda: "forked" in get_doctor_line(node, "realms"), 10, interval_seconds=1)
    return has_stopped and has_warning, str([get_doctor_line(server, "realms") for server in (node, member)])


run_case(run_scenario, "the member stops the realm as `diverged`, and the station's `doctor` warns of the fork")
