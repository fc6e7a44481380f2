"""After an election, `doctor` passes on the leader of a station whose realm a former station has forked.

federation.md, Stopped realms. Only the earlier leader has the proof, and the
former station does not send it again. `--control` stops a follower in place of the leader.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_leader,
    invite_person,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    transfer_realm,
    wait_for_realm_finding,
    wait_until,
)


def run_scenario():
    (former,), targets = create_organization("alpha"), create_organization("beta", 3)
    realm = create_realm("project", "alpha")
    former.run_command("station", "backup", "alpha.backup")
    invite_person("beta", "project", "alpha")
    transfer_realm(realm, targets[0], "alpha")
    retry_cli("post", realm, "at the new station", "-c", "beta")
    for node in targets:
        node.stop_server()
    restore_backup(former, "alpha.backup")
    has_reopen_option = "--reopen-all" in run_cli("station", "recover", "--help").stdout
    recover_station(former, "alpha", "--wait", 2, "--skip-unreachable", *["--reopen-all"] * has_reopen_option)
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    for node in targets:
        node.start_server()
    for node in targets:
        node.wait_until_ready()
    leader = find_leader(targets)
    assert wait_for_realm_finding(leader, "has forked")[0]
    wait_until(lambda: former.get_operator_json("/station/status")["recovery"] is None, 60, "beta's report")

    next(node for node in targets if (node is leader) != IS_CONTROL).stop_server()
    has_warning, finding = wait_for_realm_finding(find_leader(targets), "has forked")
    retry_cli("post", realm, "the new station confirms this", "-c", "beta")
    return has_warning, finding


run_case(run_scenario, "`doctor` warns of the fork on the new station's leader")
