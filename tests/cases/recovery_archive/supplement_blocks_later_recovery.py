"""A recovery from an intact backup and an intact archive never ends after an earlier one has used an older backup.

The first recovery brings back a realm that had been transferred away, and archives its erased bodies again in a
supplement, whose commits have gaps. The newer backup has released that realm. Its recovery imports the supplement,
because that starts at commit 0, and fails at the first gap. The control uses the newer backup both times.
"""

import subprocess
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_recovery,
    wait_until,
)

EXPECTED = "the second `station recover` exits with status 0"
MARKER = "ARCHIVED-MESSAGE"


def has_archived_marker():
    return subprocess.run(["grep", "-rqs", MARKER, "archive"]).returncode == 0


def run_scenario():
    alpha, beta = map(Organization, ["alpha", "beta"])
    Path("archive").mkdir()
    alpha.stop_servers()
    with open(alpha.nodes[0].directory / "node.toml", "a") as config_file:
        config_file.write('[storage]\nmin_local_history = "1s"\n')
        config_file.write(f'[archive]\ndirectory = "{WORK_DIRECTORY}/archive"\ninterval = "1s"\n')
    alpha.start_servers()
    alpha.nodes[0].wait_until_ready()
    assert wait_until(lambda: list(Path("archive").rglob("*.manifest")), 30)
    alpha.nodes[0].run_command("station", "backup", "older.backup")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("post", realm, MARKER, "-c", "alpha")
    assert wait_until(has_archived_marker, 30)
    beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    retry_cli("post", realm, "at beta", "-c", "alpha")
    assert wait_until(lambda: not has_archived_marker(), 30)
    alpha.nodes[0].run_command("station", "backup", "newer.backup")

    alpha.restore_backup("newer.backup" if IS_CONTROL else "older.backup")
    alpha.recover_station()
    retry_cli("post", realm, "after the first recovery", "-c", "alpha")
    time.sleep(3)
    alpha.restore_backup("newer.backup")
    key_path = alpha.certify_key()
    result = run_recovery(alpha.nodes[0], key_path, "--wait", 15, check=False)
    return result.returncode == 0, f"status {result.returncode}: {result.stderr.strip()[-450:]}"


run_case(run_scenario, EXPECTED)
