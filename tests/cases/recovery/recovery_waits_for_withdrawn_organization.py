"""`station recover` waits for ever for an organization that had been removed from every realm and withdrawn.

The backup precedes beta's removal. Gamma returns the commit that removed beta, so no realm has a member there.
In the control the backup follows the removal.
"""

import time

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "`station recover` exits with status 0, and an unknown realm gives status 4"


def run_scenario():
    alpha, beta, gamma = Organization("alpha"), Organization("beta"), Organization("gamma")
    realm = create_realm("project", "alpha", "beta", "gamma", is_accepted=False)
    if not IS_CONTROL:
        alpha.nodes[0].run_command("station", "backup", "station.backup")
    run_cli("realm", "remove-organization", realm, "beta", "-c", "alpha")
    run_cli("post", realm, "after the removal", "-c", "gamma")
    if IS_CONTROL:
        alpha.nodes[0].run_command("station", "backup", "station.backup")
    run_cli("consortium", "withdraw", "beta")
    for organization in (alpha, gamma):
        organization.nodes[0].run_command("consortium", "update", "consortium.json")
    beta.stop_servers()
    time.sleep(3)

    alpha.restore_backup("station.backup")
    recovery = alpha.recover_station("--wait", 12, check=False)
    if recovery.returncode:
        alpha.recover_station("--wait", 2, "--skip-unreachable")
    time.sleep(3)
    read = run_cli("events", "ab" * 32, "-c", "alpha", "--retry-timeout", "5s", check=False)
    return (recovery.returncode, read.returncode) == (
        0,
        4,
    ), f"{summarize_result(recovery)}; afterwards an unknown realm gives {summarize_result(read)}"


run_case(run_scenario, EXPECTED)
