"""A former station's proof of its own fork stops a member that has not applied the transfer yet.

The member then does not follow the new station. With `--control` it applies the transfer before the fork.
"""

import re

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
    transfer_realm,
    wait_until,
)


def run_scenario():
    (former,), (target,), (member,) = map(create_organization, ["alpha", "beta", "gamma"])
    realm = create_realm("project", "alpha")
    former.run_command("station", "backup", "alpha.backup")
    for name in ("beta", "gamma"):
        invite_person(name, "project", "alpha")

    def has_head():
        return member.get_operator_json(f"/realms/{realm}/head") == target.get_operator_json(f"/realms/{realm}/head")

    if not IS_CONTROL:
        member.stop_server()
    transfer_realm(realm, target, "alpha")
    retry_cli("post", realm, "at the new station", "-c", "beta")
    if IS_CONTROL:
        wait_until(has_head, 30, "gamma applies the transfer")
        member.stop_server()
    target.stop_server()
    restore_backup(former, "alpha.backup")
    recover_station(former, "alpha", "--wait", 2, "--skip-unreachable", "--reopen-all")
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    member.start_server()
    member.wait_until_ready()
    wait_until(lambda: re.search("forked|diverged", get_doctor_line(member, "realms") or ""), 60, "the proof at gamma")
    target.start_server()
    retry_cli("post", realm, "after the proof", "-c", "beta")
    is_current = wait_until(has_head, 20)
    return is_current, f"gamma has the station's head: {is_current}; {get_doctor_line(member, 'realms')}"


run_case(run_scenario, "the member follows the new station within 20 s")
