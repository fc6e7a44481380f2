"""A recovery never ends if a message had expired before its realm's transfer, and a member has dropped that history.

OPS-6. The cause is that of gone_body_blocks_recovery, but nothing was ever lost. In the control nothing expires.
"""

import re
import shutil
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    find_files_with,
    invite_person,
    post_filler,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

EXPECTED = "`station recover` ends, since every node runs and the backup holds every commit"
RETENTION = "" if IS_CONTROL else 'message_retention = "5s"\n'
STORAGE_TABLE = "[storage]\ncheckpoint_interval_seconds = 1\n"
MEMBER_TABLE = STORAGE_TABLE + 'disk_budget = "32 MiB"\nmin_local_history = "2s"\n'
MARKER = "EXPIRED-MESSAGE-MARKER"


def run_scenario():
    create_organization("alpha", tables=STORAGE_TABLE + RETENTION)
    (station,) = create_organization("beta", tables=STORAGE_TABLE + RETENTION)
    (member,) = create_organization("gamma", tables=MEMBER_TABLE)
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("gamma", "project", "alpha")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: find_files_with(member.directory / "data", MARKER), 30, "the member stores the post")
    if not IS_CONTROL:
        wait_until(lambda: read_body_status(realm, event_id, "alpha") == "gone", 60, "the post expires")
    invite_person("beta", "project", "alpha")
    station.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    post_filler(realm, "alpha", 30 << 20)
    wait_until(lambda: not find_files_with(member.directory / "data", MARKER), 60, "the member drops the post")

    station.run_command("station", "backup", "beta.backup")
    station.kill_server()
    shutil.rmtree(station.directory / "data")
    station.run_command("station", "restore", "beta.backup")
    station.start_server()
    result = recover_station(station, "beta", "--wait", 40, check=False)
    last_line = (result.stderr + result.stdout).splitlines()[-1]
    reasons = re.findall("has not returned the bodies", Path("beta0.log").read_text())
    return result.returncode == 0, f"status {result.returncode} ({last_line}); logged: {reasons[:1]}"


run_case(run_scenario, EXPECTED)
