"""A recovery leaves a private post `gone` at the station, although a running member holds its body.

Promise: OPS-6 (`recover` returns what backup, archive and peers hold). The member of the private circle has dropped an
older private post and answers 4 s late. A second member, outside that circle, has every commit. With `--control` no
member drops history.
"""

import shutil
import signal
import threading
import time

from harness import (
    IS_CONTROL,
    create_organization,
    find_files_with,
    hide_backups,
    invite_person,
    log_progress,
    post_filler,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

EXPECTED = "the station serves each private body that the member's files hold"
MEMBER_TABLES = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
DROPPED_MARKER, KEPT_MARKER = "DROPPED-MARKER", "KEPT-MARKER"


def run_scenario():
    hide_backups()
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta", tables="" if IS_CONTROL else MEMBER_TABLES)
    (other_member,) = create_organization("gamma")
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    invite_person("gamma", "project", "alpha")
    station.run_command("station", "backup", "alpha.backup")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    invite_person("beta", "project/private", "alpha")
    run_cli("post", "project/private", DROPPED_MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with(member.directory / "data", DROPPED_MARKER), 30, "the member stores the post")
    post_filler("project", "alpha", 30 << 20)
    wait_until(lambda: IS_CONTROL or not find_files_with(member.directory / "data", DROPPED_MARKER), 60, "the drop")
    event_id = run_json("post", "project/private", KEPT_MARKER, "-c", "alpha")["event_id"]
    # The member's mirror pauses while its budget is used up, so it can be seconds behind the station.
    wait_until(lambda: find_files_with(member.directory / "data", KEPT_MARKER), 60, "the member stores the kept post")
    time.sleep(2)

    station.kill_server()
    shutil.rmtree(station.directory / "data")
    station.run_command("station", "restore", "alpha.backup")
    member.process.send_signal(signal.SIGSTOP)
    threading.Timer(4, member.process.send_signal, [signal.SIGCONT]).start()
    station.start_server()
    recovery = recover_station(station, "alpha", "--wait", 40)
    log_progress(recovery.stdout + recovery.stderr)
    has_body = wait_until(lambda: read_body_status(realm, event_id, "alpha") == "available", 10)
    assert has_body or find_files_with(member.directory / "data", KEPT_MARKER)
    statuses = {context: read_body_status(realm, event_id, context) for context in ("alpha", "beta")}
    return has_body, f"the body's statuses: {statuses}; files: {find_files_with('.', KEPT_MARKER)}"


run_case(run_scenario, EXPECTED)
