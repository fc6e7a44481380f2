"""A station that is restored from its pre-upgrade backup no longer confirms its own transfer, also to itself.

Under 0.1 alpha transfers a realm to beta, stays a member, and rotates its key. It takes the backup that
operations.md asks for, and both upgrade. alpha is then restored. The control takes the backup after the upgrade.
"""

import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    open_fixture,
    retry_cli,
    run_case,
    run_cli,
    start_servers,
    summarize_result,
    wait_until,
)

EXPECTED = "after the recovery alpha reads the realm again, and a new member can join it"


def run_scenario():
    fixture = open_fixture("transfer_and_memberships_0_1")
    alpha, realm = fixture.alpha, fixture.realm
    start_servers(alpha.nodes + fixture.beta.nodes)
    run_cli("post", realm, "after the upgrade", "-c", "alpha")
    time.sleep(3)
    if IS_CONTROL:
        Path("alpha.backup").unlink()
        alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    alpha.restore_backup("alpha.backup")
    recovery = alpha.recover_station()
    gamma = Organization("gamma")
    retry_cli("invite", gamma.person_reference, realm, "-c", "beta")

    def read_realm(context):
        return run_cli("events", realm, "-c", context, "--retry-timeout", "1s", check=False)

    wait_until(lambda: not (read_realm("alpha").returncode or read_realm("gamma").returncode), 30)
    results = {context: read_realm(context) for context in ["alpha", "gamma"]}
    is_unconfirmed = "has not confirmed it" in alpha.nodes[0].run_command("doctor", check=False).stdout
    actual = "; ".join(
        f"{context} reads: status {result.returncode} {result.stderr[:110].strip()}"
        for context, result in results.items()
    )
    actual += f"; alpha's doctor says that alpha has not confirmed the transfer: {is_unconfirmed}"
    return not any(result.returncode for result in results.values()), f"recover: {summarize_result(recovery)}; {actual}"


run_case(run_scenario, EXPECTED)
