"""A trial restore with the station's own `[archive]` table must change no volume while that station runs.

The trial tries to take the archive over, redacts a post and verifies the archive. With --control the station is stopped first, and `archive take-over`
makes the restore a real one, which must erase the body.
"""

import shutil
from pathlib import Path

from harness import (
    IS_CONTROL,
    Node,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    get_doctor_line,
    read_body_status,
    recover_station,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    wait_for_manifest,
    wait_until,
)

MARKER = "LIVE-BODY"


def read_volumes():
    return {path: path.read_bytes() for path in Path("archive").glob("*/*/*/*") if path.is_file()}


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_for_manifest(MARKER)
    node.run_command("station", "backup", "alpha.backup")
    volumes = read_volumes()

    trial = Node("trial")
    shutil.copytree(node.directory, trial.directory, ignore=shutil.ignore_patterns("data"))
    configuration = (trial.directory / "node.toml").read_text()
    for port, trial_port in (node.peer_port, trial.peer_port), (node.client_port, trial.client_port):
        configuration = configuration.replace(f":{port}", f":{trial_port}")
    (trial.directory / "node.toml").write_text(configuration)
    if IS_CONTROL:
        node.kill_server()
    trial.run_command("station", "restore", "alpha.backup")
    trial.start_server()
    recover_station(trial, "alpha")
    take_over = trial.run_command("archive", "take-over", check=IS_CONTROL)
    options = ["-c", "alpha", "--endpoint", trial.url]
    assert read_body_status(realm, event_id, "alpha", trial) == "available"
    retry_cli("message", "redact", realm, event_id, *options)
    trial.run_command("archive", "verify", check=False)
    is_erased = wait_until(lambda: not find_files_with("archive", MARKER), 20)
    if IS_CONTROL:
        return bool(is_erased), f"the real recovery has erased the body: {is_erased}"

    is_unchanged, finding = read_volumes() == volumes, get_doctor_line(trial, "archive")
    post_status = run_cli("post", realm, "after the trial", "-c", "alpha", check=False).returncode
    return is_unchanged and "still runs" in finding and take_over.returncode != 0 and post_status == 0, (
        f"the volumes are unchanged: {is_unchanged}; the body is erased: {is_erased}; the trial's doctor: {finding}; "
        f"take-over exited with {take_over.returncode}; a post at the station exited with {post_status}"
    )


run_case(run_scenario, "the archive keeps the body, and the trial says why it only reads")
