"""A station that is restored from its pre-upgrade backup no longer confirms its own transfer, also to itself.

On the previous release alpha transfers a realm to beta, stays a member, and rotates its key. It takes the backup that
operations.md asks for, and both upgrade. alpha is then restored. The control takes the backup after the upgrade.
Needs REALMLOG_PREVIOUS_BINARY.
"""

import os
import sys
import time

from harness import (
    BINARY,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    wait_until,
)

PREVIOUS_BINARY = os.environ["REALMLOG_PREVIOUS_BINARY"]

EXPECTED = "after the recovery alpha reads the realm again, and a new member can join it"


def run_scenario():
    if not PREVIOUS_BINARY:
        raise RuntimeError("REALMLOG_PREVIOUS_BINARY is not set")
    alpha, beta = Organization("alpha", binary=PREVIOUS_BINARY), Organization("beta", binary=PREVIOUS_BINARY)
    realm = create_realm("project", "alpha", "beta", is_accepted=False, binary=PREVIOUS_BINARY)
    run_cli("member", "set-role", realm, beta.person_reference, "owner", "-c", "alpha", binary=PREVIOUS_BINARY)
    beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", binary=PREVIOUS_BINARY)
    run_cli("post", realm, "after the transfer", "-c", "alpha", binary=PREVIOUS_BINARY)
    time.sleep(3)
    if "--no-rotation" not in sys.argv:
        alpha.rotate_station_key()
    if not IS_CONTROL:
        alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    for node in alpha.nodes + beta.nodes:
        node.stop_server()
        node.binary = BINARY
        node.start_server()
        node.wait_until_ready()
    run_cli("post", realm, "after the upgrade", "-c", "alpha")
    time.sleep(3)
    if IS_CONTROL:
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
