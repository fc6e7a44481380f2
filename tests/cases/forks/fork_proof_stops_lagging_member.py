"""A member that a former station's fork has stopped follows the new station once the transfer is confirmed.

Only that station's operator confirms it, by its hash. With `--control` the member applies the transfer before the fork.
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
    run_cli,
    summarize_result,
    transfer_realm,
    wait_until,
)


def find_late_transfer(node, realm):
    match = re.search(f"confirm-transfer {realm} ([0-9a-f]+)", node.run_command("doctor", check=False).stdout)
    return match and match[1]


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
    commit_hash = wait_until(lambda: find_late_transfer(former, realm), 60, "the late transfer in alpha's `doctor`")
    if not IS_CONTROL:
        assert not wait_until(has_head, 10), "gamma has applied a transfer that only a retired key has certified"
    result = former.run_command("station", "confirm-transfer", realm, "ab" * 32, check=False)
    assert result.returncode != 0 and "no late transfer" in result.stderr, summarize_result(result)
    former.run_command("station", "confirm-transfer", realm, commit_hash)
    former.restart_server()
    is_current = wait_until(has_head, 20)
    if is_current:
        retry_cli("post", realm, "after the confirmation", "-c", "gamma")
        assert find_late_transfer(former, realm) is None, "`doctor` still asks for the confirmation"
        assert "diverged" in run_cli("post", realm, "x", "-c", "alpha", check=False).stderr, "alpha orders the realm"
    return is_current, f"gamma has the station's head: {is_current}; {get_doctor_line(member, 'realms')}"


run_case(run_scenario, "the member follows the new station within 20 s")
