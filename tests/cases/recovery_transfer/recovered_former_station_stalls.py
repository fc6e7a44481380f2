"""After a recovery from its archive, a former station never fetches a realm that it has transferred.

FED-1: every member's mirror catches up. alpha is restored from a backup that is older than its realms, which have moved
to beta. The archive returns their first commits while alpha pulls them from beta. The control does not restore alpha.
"""

import subprocess
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, Organization, create_realm, retry_cli, run_case, run_cli, wait_until

EXPECTED = "every node of the former station serves each realm's commit from the new station"


def run_scenario():
    alpha, beta = Organization("alpha", 3), Organization("beta")
    Path("archive").mkdir()
    alpha.stop_servers()
    for node in alpha.nodes:
        with open(node.directory / "node.toml", "a") as config_file:
            config_file.write('[storage]\nmin_local_history = "1s"\ncheckpoint_interval_seconds = 3\n')
            config_file.write(f'[archive]\ndirectory = "{WORK_DIRECTORY}/archive"\ninterval = "1s"\n')
    alpha.start_servers()
    alpha.nodes[0].wait_until_ready()
    own_realm = create_realm("own", "alpha")

    def wait_for_archive(marker):
        run_cli("post", own_realm, marker, "-c", "alpha")
        assert wait_until(lambda: subprocess.run(["grep", "-rqs", marker, "archive"]).returncode == 0, 40)

    wait_for_archive("BEFORE-BACKUP")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    realms = []
    for index in range(4):
        realm = create_realm(f"project{index}", "alpha", "beta", is_accepted=False)
        realms.append(realm)
        if index % 2 == 0:
            wait_for_archive(f"BEFORE-TRANSFER-{index}")
        path = f"acceptance{index}.json"
        retry_cli("station", "accept-transfer", realm, "--output", path, "--config", beta.nodes[0].directory)
        run_cli("realm", "transfer", path, "-c", "alpha")
        if index >= 2:
            wait_for_archive(f"AFTER-TRANSFER-{index}")
        retry_cli("post", realm, "at the new station", "-c", "alpha")
    wait_for_archive("BEFORE-RESTORE")

    def list_stalled_reads():
        options = ["-c", "alpha", "--retry-timeout", "1s"]
        results = {
            (index, str(node.directory)): run_cli("events", realm, *options, "--endpoint", node.url, check=False)
            for index, realm in enumerate(realms)
            for node in alpha.nodes
        }
        return [key for key, result in results.items() if "at the new station" not in result.stdout]

    # The import and the pull race, so the restore is repeated.
    for restore_index in range(3):
        if not IS_CONTROL:
            alpha.restore_backup("alpha.backup")
            alpha.recover_station("--wait", 40)
        if not wait_until(lambda: not list_stalled_reads(), 30):
            return False, f"after restore {restore_index}, these realms and nodes are behind: {list_stalled_reads()}"
    return True, "every read has the new station's commit"


run_case(run_scenario, EXPECTED)
