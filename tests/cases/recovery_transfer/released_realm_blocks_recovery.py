"""A recovery never ends if a realm that had left before the backup exceeds the free part of the disk budget.

OPS-6, FED-1: `station recover` waits for the running new station for ever. The control's realm has 1 MiB.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    invite_person,
    post_filler,
    recover_station,
    run_case,
    run_cli,
    run_json,
)

EXPECTED = "the recovery ends, and the former station serves the transferred realm"


def run_scenario():
    tables = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 2\n'
    (node,) = create_organization("alpha", tables=tables + create_archive_table("alpha-archive", "1s"))
    (new_station,) = create_organization("beta", tables=tables + create_archive_table("beta-archive", "1s"))
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    post_filler(realm, "alpha", (1 if IS_CONTROL else 20) << 20)
    time.sleep(3)
    new_station.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    run_cli("post", realm, "after the transfer", "-c", "alpha")
    time.sleep(5)
    node.run_command("station", "backup", "station.backup")

    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    recover_station(node, "alpha")
    result = run_cli("events", realm, "--newest", "--limit", 1, "-c", "alpha", check=False)
    return result.returncode == 0, f"the read exited with status {result.returncode} ({result.stderr.strip()})"


run_case(run_scenario, EXPECTED)
