"""A full member must keep the commits after a first backup whose node has restarted before the confirmation.

Promise: OPS-6. The case sends the two requests of `station backup` itself. The control does not restart the node.
"""

import contextlib
import json
import time
import urllib.error
import urllib.request
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    summarize_result,
    wait_for_head,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "AFTER-THE-BACKUP"


def run_scenario():
    (station,), (member,) = create_organization("alpha"), create_organization("beta", tables=SMALL_TABLE)
    realm = create_realm("project", "alpha", "beta")

    def send_request(route, body=None):
        headers = {**station.get_operator_headers(), "content-type": "application/json"}
        request = urllib.request.Request(f"{station.url}/operator/station/{route}", body, headers)
        with urllib.request.urlopen(request, timeout=60) as response:
            return response.read()

    if IS_CONTROL:
        station.run_command("station", "backup", "alpha.backup")
    else:
        Path("alpha.backup").write_bytes(send_request("backup"))
        station.restart_server()
        retry_cli("post", realm, "after the restart", "-c", "alpha")
        # The node has forgotten the backup, whatever its time was.
        with contextlib.suppress(urllib.error.HTTPError):
            send_request("backup-confirmation", json.dumps(time.time_ns() // 10**6).encode())
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_for_head(realm, station, member)
    post_filler(realm, "alpha", 26 << 20)

    def has_post():
        return bool(find_files_with(member.data_directory, MARKER))

    wait_until(lambda: "do not advance" in member.read_log() or not has_post(), 120, "a pause or a drop", 1)
    is_kept = not wait_until(lambda: not has_post(), 10, interval_seconds=1)
    restore_backup(station, "alpha.backup")
    recovery = recover_station(station, "alpha", "--wait", 30, check=False)
    status = read_body_status(realm, event_id, "alpha")
    return status == "available", f"{is_kept=}; recover: {summarize_result(recovery, 400)}; {status}"


run_case(run_scenario, "the post after the backup comes back")
