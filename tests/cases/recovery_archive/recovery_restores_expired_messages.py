"""A recovery copies messages that retention has erased back from a member into the archive, and serves them.

With --control the station is only restarted.
"""

import shutil
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    invite_person,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

MARKER = "EXPIRED-MESSAGE-MARKER"
STORAGE_TABLE = '[storage]\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\nmessage_retention = "30s"\n'
EXPECTED = "a message that has expired stays out of the archive, and gone at the station and at a later member"


def run_scenario():
    (node,) = create_organization("alpha", tables=STORAGE_TABLE + create_archive_table("archive"))
    create_organization("beta")
    create_organization("gamma")
    run_cli("realm", "create", "project", "-c", "alpha")
    invite_person("beta", "project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", "project", MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: find_files_with("archive", MARKER), 30, "the post is archived")
    wait_until(lambda: not find_files_with("archive", MARKER), 60, "the post expires in the archive")
    wait_until(lambda: read_body_status("project", event_id, "alpha") == "gone", 40, "the post expires at the station")
    old_objects = set(Path("archive").rglob("*.messages"))

    node.kill_server()
    if not IS_CONTROL:
        shutil.rmtree(node.directory / "data")
        node.run_command("station", "restore", "alpha.backup")
    node.start_server()
    if not IS_CONTROL:
        recover_station(node, "alpha")
    node.wait_until_ready()
    invite_person("gamma", "project", "alpha")
    time.sleep(6)
    statuses = {name: read_body_status("project", event_id, name) for name in ("alpha", "gamma")}
    file_count = len(find_files_with("archive", MARKER))
    # A body that was archived again and has expired again leaves a tombstone.
    new_object_count = len(set(Path("archive").rglob("*.messages")) - old_objects)
    return (
        file_count == new_object_count == 0 and set(statuses.values()) == {"gone"},
        f"the archive has {new_object_count} new message objects; "
        f"{file_count} archive objects hold the body; body_status is {statuses['alpha']} at the station "
        f"and {statuses['gamma']} at a member that joined after the expiry",
    )


run_case(run_scenario, EXPECTED)
