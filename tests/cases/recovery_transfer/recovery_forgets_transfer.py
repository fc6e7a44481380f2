"""A plain `station recover` forks a realm that was transferred after the backup, although its running station holds every commit.

The realm moves from alpha to beta to gamma. Beta rotates its key, and leaves the consortium as operations.md describes.
Gamma stores no certificate at alpha's transfer commit, only the handoff in the next commit. Its page therefore ends
under beta's retired key, and alpha's recovery discards it without an error. The control leaves out the rotation.
"""

import json
import time

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli

EXPECTED = "the posts of alpha and gamma follow the confirmed commits, and both list the same events"


def transfer_realm(realm, target):
    retry_cli("invite", target.person_reference, realm, "-c", "alpha")
    retry_cli("post", realm, f"hello from {target.name}", "-c", target.name)
    retry_cli(
        "station",
        "accept-transfer",
        realm,
        "--output",
        f"{target.name}.acceptance",
        "--config",
        target.nodes[0].directory,
    )
    run_cli("realm", "transfer", f"{target.name}.acceptance", "-c", "alpha")
    run_cli("post", realm, f"ordered by {target.name}", "-c", "alpha")


def list_event_ids(realm, context):
    return [
        event["event_id"] for event in json.loads(retry_cli("events", realm, "-c", context, "--json").stdout)["events"]
    ]


def run_scenario():
    alpha, beta, gamma = Organization("alpha"), Organization("beta"), Organization("gamma")
    realm = create_realm("project", "alpha")
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    transfer_realm(realm, beta)
    transfer_realm(realm, gamma)
    if not IS_CONTROL:
        beta.rotate_station_key()
    time.sleep(3)
    run_cli("realm", "remove-organization", realm, "beta", "-c", "alpha")
    run_cli("consortium", "withdraw", "beta")
    for organization in (alpha, gamma):
        organization.nodes[0].run_command("consortium", "update", "consortium.json")
    beta.stop_servers()
    time.sleep(4)
    confirmed_ids = list_event_ids(realm, "gamma")

    alpha.restore_backup("station.backup")
    recovery = alpha.recover_station("--wait", 8, check=False)
    if recovery.returncode:
        # A recovery that imports beta's membership also waits for the withdrawn beta, which is another bug.
        alpha.recover_station("--wait", 2, "--skip-unreachable")
    time.sleep(5)
    receipts = [
        json.loads(retry_cli("post", realm, "after the recovery", "-c", context, "--json").stdout)
        for context in ("alpha", "gamma")
    ]
    time.sleep(5)
    alpha_ids, gamma_ids = list_event_ids(realm, "alpha"), list_event_ids(realm, "gamma")
    doctor_statuses = [
        organization.nodes[0].run_command("doctor", check=False).returncode for organization in (alpha, gamma)
    ]
    return alpha_ids == gamma_ids == confirmed_ids + [receipt["event_id"] for receipt in receipts], (
        f"`station recover` exits with {recovery.returncode}; the posts get commits {[receipt['commit_number'] for receipt in receipts]}; "
        f"alpha lacks {len(set(confirmed_ids) - set(alpha_ids))} of {len(confirmed_ids)} confirmed events; `doctor` exits with {doctor_statuses}"
    )


run_case(run_scenario, EXPECTED)
