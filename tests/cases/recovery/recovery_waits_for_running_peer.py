"""`station recover` never ends if the station hosted a realm without a member in it, and the realm moved on twice after the backup.

Gamma's realm moves from alpha to beta to gamma. Beta then leaves the consortium as operations.md describes.
Alpha may see commits only through its transfer, where gamma stores no certificate, so gamma answers `NotFound` for ever.
No key is rotated. In the control the realm moves from alpha to gamma directly.
"""

import json
import time

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, summarize_result

EXPECTED = "the recovery counts the running gamma as reported, and a realm that alpha shares with gamma takes a post"


def transfer_realm(realm, target):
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
    run_cli("realm", "transfer", f"{target.name}.acceptance", "-c", "gamma")
    run_cli("post", realm, f"ordered by {target.name}", "-c", "gamma")


def run_scenario():
    alpha, beta, gamma = Organization("alpha"), Organization("beta"), Organization("gamma")
    shared_realm = create_realm("shared", "alpha", "gamma", is_accepted=False)
    realm = json.loads(retry_cli("realm", "create", "hosted", "--station", "alpha", "-c", "gamma", "--json").stdout)[
        "realm"
    ]
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    retry_cli("invite", beta.person_reference, realm, "-c", "gamma")
    for target in [gamma] if IS_CONTROL else [beta, gamma]:
        transfer_realm(realm, target)
    run_cli("realm", "remove-organization", realm, "beta", "-c", "gamma")
    run_cli("consortium", "withdraw", "beta")
    for organization in (alpha, gamma):
        organization.nodes[0].run_command("consortium", "update", "consortium.json")
    beta.stop_servers()
    time.sleep(5)

    alpha.restore_backup("station.backup")
    recovery = alpha.recover_station("--wait", 15, check=False)
    if recovery.returncode:
        # A recovery that imports beta's membership also waits for the withdrawn beta, which is another bug.
        alpha.recover_station("--wait", 2, "--skip-unreachable")
    post = run_cli("post", shared_realm, "after the recovery", "-c", "gamma", "--retry-timeout", "8s", check=False)
    return (
        post.returncode == 0 and "gamma" not in recovery.stderr,
        f"{summarize_result(recovery)}; after --skip-unreachable, a post to another realm of alpha exits with {summarize_result(post)}",
    )


run_case(run_scenario, EXPECTED)
