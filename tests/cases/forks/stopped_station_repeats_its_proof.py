"""A station that a late transfer has stopped proves the fork to a station that has missed the first proof.

That is the state after a restart between the stop and the proof's delivery. Here the realm moves on to gamma instead,
which has never had the proof. With `--control` beta remains the station.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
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
    (former,), (second,), (third,) = map(create_organization, ["alpha", "beta", "gamma"])
    realm = create_realm("project", "alpha")
    former.run_command("station", "backup", "alpha.backup")
    invite_person("beta", "project", "alpha", "--role", "owner")
    transfer_realm(realm, second, "alpha")
    transfer_hash = former.get_operator_json(f"/realms/{realm}/head")["commit_hash"]
    third.restart_server(f'[federation]\nconfirmed_transfers = ["{transfer_hash}"]\n')
    retry_cli("post", realm, "at beta", "-c", "beta")
    second.stop_server()
    restore_backup(former, "alpha.backup")
    recover_station(former, "alpha", "--wait", 2, "--skip-unreachable", "--reopen-all")
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    second.start_server()
    wait_until(lambda: "diverged" in run_cli("post", realm, "x", "-c", "alpha", check=False).stderr, 60, "the stop")
    wait_until(lambda: former.get_operator_json("/station/status")["recovery"] is None, 60, "the end of the recovery")

    former.stop_server()
    if not IS_CONTROL:
        invite_person("gamma", "project", "beta")
        transfer_realm(realm, third, "beta")
        retry_cli("post", realm, "at gamma", "-c", "gamma")
    former.start_server()
    return wait_for_realm_finding(second if IS_CONTROL else third, "has forked")


run_case(run_scenario, "`doctor` at the realm's station warns of the fork")
