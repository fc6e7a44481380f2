"""A recovery never ends if record values fill 42% of the disk budget, although no member has dropped anything.

OPS-6: to take back one commit, the station replays the whole realm from the member into its mirror. That replay waits
at 80% of the budget, and a mirror drops no current record value. In the control the backup has every commit.
"""

import shutil
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    invite_person,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

EXPECTED = "`station recover` ends, and the station serves the last post"
STORAGE_TABLE = '[storage]\ndisk_budget = "128 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 2\n'
RECORD_COUNT = 56


def run_scenario():
    (node,) = create_organization("alpha", tables=STORAGE_TABLE)
    create_organization("beta")
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    Path("value").write_text("v" * 1_000_000)
    for index in range(RECORD_COUNT):
        run_cli("record", "put", realm, f"key{index}", "--file", "value", "-c", "alpha")
    if not IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", realm, "the last post", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "the member has the last post")
    if IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")

    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "alpha.backup")
    node.start_server()
    result = recover_station(node, "alpha", check=False)
    last_line = (result.stderr + result.stdout).splitlines()[-1]
    has_passed = result.returncode == 0 and read_body_status(realm, event_id, "alpha") == "available"
    return has_passed, f"status {result.returncode} ({last_line}); {node.get_disk_usage()['used_bytes'] >> 20} MiB used"


run_case(run_scenario, EXPECTED)
