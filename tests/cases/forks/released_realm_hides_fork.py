"""A late report finds no conflict in a reopened realm that the recovering station has transferred and deleted.

gamma joins in lost commits, and is skipped. alpha reopens the realm, leaves it and transfers it to beta. gamma then returns.
The control leaves out the transfer. `--member` keeps alpha's member, `--short` loses fewer commits, and with
`--lost-transfer` the lost commits also transfer the realm to gamma.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    log_progress,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    transfer_during_recoveries,
    wait_until,
)

EXPECTED = "gamma stops the realm as diverged, and alpha's recovery ends"


def run_scenario():
    transfer_during_recoveries()
    alpha, beta, gamma = [Organization(name) for name in ["alpha", "beta", "gamma"]]
    node = alpha.nodes[0]
    node.run_command("consortium", "update", "consortium.json")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("member", "set-role", realm, beta.person_reference, "owner", "-c", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    beta.stop_servers()
    retry_cli("invite", gamma.person_reference, realm, "-c", "alpha")
    for index in range(1 if "--short" in sys.argv else 8):
        retry_cli("post", realm, f"lost {index}", "-c", "gamma")
    if "--lost-transfer" in sys.argv:
        gamma.nodes[0].run_command("station", "accept-transfer", realm, "--output", "lost.json")
        run_cli("realm", "transfer", "lost.json", "-c", "alpha")
        retry_cli("post", realm, "at gamma", "-c", "gamma")
    run_cli("events", realm, "-c", "gamma")
    gamma.stop_servers()
    alpha.restore_backup("alpha.backup")
    beta.start_servers()
    alpha.recover_station("--skip-unreachable", "--reopen-all", "--wait", 4)
    if "--member" not in sys.argv:
        run_cli("member", "leave", realm, "-c", "alpha")
    run_cli("post", realm, "after the recovery", "-c", "beta")
    if not IS_CONTROL:
        beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
        run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
        retry_cli("post", realm, "after the transfer", "-c", "beta")
        time.sleep(12)
    gamma.start_servers()

    def run_doctor(organization):
        return organization.nodes[0].run_command("doctor", check=False).stdout

    is_diverged = wait_until(lambda: "diverged" in run_doctor(gamma), 30)
    has_ended = wait_until(lambda: not node.get_operator_json("/station/status").get("recovery"), 10)
    log_progress(node.get_operator_json("/station/status"))
    for organization in [alpha, beta, gamma]:
        log_progress(
            organization.name, [line for line in run_doctor(organization).splitlines() if not line.startswith("ok")]
        )
    posts = [
        run_cli("post", realm, "last", "-c", name, "--retry-timeout", "3s", check=False) for name in ["beta", "gamma"]
    ]
    return is_diverged and has_ended and posts[0].returncode == 0, (
        f"gamma diverged: {is_diverged}; recovery ended: {has_ended}; posts of beta and gamma: {list(map(summarize_result, posts))}"
    )


run_case(run_scenario, EXPECTED)
