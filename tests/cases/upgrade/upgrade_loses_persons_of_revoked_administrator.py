"""A recovery omits an archived person whose administrator was revoked before the upgrade from 0.2.0.

Under 0.2.0: backup, an administrator enrols bob, and that administrator is replaced. After the upgrade a round archives
bob's grant, in a later volume than the revocation. The control revokes the administrator after the upgrade.
Needs REALMLOG_RELEASED_BINARY.
"""

import os
import random
import subprocess

from harness import (
    BINARY,
    IS_CONTROL,
    WORK_DIRECTORY,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

EXPECTED = "bob, whose grant is live and archived, can post after the recovery"
RELEASED_BINARY = os.environ["REALMLOG_RELEASED_BINARY"]


def is_archived(marker):
    return subprocess.run(["grep", "-rqs", marker, "archive"]).returncode == 0


def run_scenario():
    alpha = Organization("alpha", binary=RELEASED_BINARY)
    node = alpha.nodes[0]
    os.mkdir("archive")
    with open(node.directory / "node.toml", "a") as config_file:
        config_file.write(
            f'[storage]\nmin_local_history = "1s"\n[archive]\ndirectory = "{WORK_DIRECTORY}/archive"\ninterval = "1s"\n'
        )

    def restart_node(binary):
        node.stop_server()
        node.binary = binary
        node.start_server()
        node.wait_until_ready()

    def wait_for_round():
        """Rounds do not overlap, so the one that has archived the first post is complete once a later one is archived."""
        for _ in range(3):
            marker = f"MARKER-{random.getrandbits(64)}"
            retry_cli("post", realm, marker, "-c", "alpha", binary=node.binary)
            assert wait_until(lambda marker=marker: is_archived(marker), 60)

    def revoke_administrator():
        grant = run_json("whoami", "-c", "alpha-admin", binary=node.binary)["grant_id"]
        options = ["--root-key", alpha.root_key_path, *alpha.list_endpoint_options()]
        run_cli("grant", "revoke", grant, *options, binary=node.binary)
        wait_for_round()

    restart_node(RELEASED_BINARY)
    realm = create_realm("project", "alpha", binary=RELEASED_BINARY)
    node.run_command("station", "backup", "alpha.backup")
    run_cli("invite", alpha.add_person("bob", binary=RELEASED_BINARY), realm, "-c", "alpha", binary=RELEASED_BINARY)
    if not IS_CONTROL:
        revoke_administrator()
    restart_node(BINARY)
    if IS_CONTROL:
        wait_for_round()
        revoke_administrator()
    run_cli("post", realm, "before the loss", "-c", "bob")
    wait_for_round()
    alpha.restore_backup("alpha.backup")
    recovery = alpha.recover_station()
    result = run_cli("post", realm, "after the recovery", "-c", "bob", "--retry-timeout", "3s", check=False)
    return result.returncode == 0, f"recover: {summarize_result(recovery)}; bob's post: {summarize_result(result)}"


run_case(run_scenario, EXPECTED)
