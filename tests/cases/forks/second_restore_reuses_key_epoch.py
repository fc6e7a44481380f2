"""A station is recovered twice from one backup and one copy of `identity/`. Nobody rotates a key in between.

The second `station recover` may ask for a new key. Once it succeeds, the members must be able to write. The control
passes a higher `--counter` to the second `station certify`.
"""

import shutil
import sys

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_recovery, summarize_result


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    realm = create_realm("project", "beta", "alpha", is_accepted=False)
    own_realm = create_realm("own", "alpha", "beta", is_accepted=False)
    node = alpha.nodes[0]
    node.run_command("station", "backup", "station.backup")
    shutil.copytree(node.directory / "identity", "identity-copy")

    def restore_server():
        node.kill_server()
        shutil.rmtree(node.directory / "identity")
        shutil.copytree("identity-copy", node.directory / "identity")
        alpha.restore_backup("station.backup")

    restore_server()
    run_recovery(node, alpha.certify_key("--counter", 1))
    run_cli("post", realm, "after the first recovery", "-c", "alpha")
    if "--own-commit" in sys.argv:
        run_cli("post", own_realm, "after the first recovery", "-c", "alpha")
        run_cli("post", own_realm, "after the first recovery", "-c", "beta")

    restore_server()
    key_path = alpha.certify_key("--counter", 5 if IS_CONTROL else 1)
    recovery = run_recovery(node, key_path, "--wait", 15, check=False)
    if recovery.returncode:
        if IS_CONTROL or "new key" not in recovery.stderr:
            return False, f"recover: {summarize_result(recovery)}"
        alpha.recover_station()
    run_cli("post", own_realm, "after the second recovery", "-c", "alpha")
    result = run_cli("post", realm, "after the second recovery", "-c", "alpha", check=False)
    doctor_status = node.run_command("doctor", check=False).returncode
    actual = f"recover exits with 0 and doctor with {doctor_status}; post: {summarize_result(result)}"
    return result.returncode == 0, actual


run_case(run_scenario, "members can write once recover has succeeded")
