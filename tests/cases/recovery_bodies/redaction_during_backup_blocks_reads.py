"""A redaction during a backup makes the restored realm unreadable.

The node marks a redacted body as erased in a file that the backup has yet to copy. The backup then has neither the body
nor its redaction. The script pauses the backup's client, which stands for a ledger that takes over 10 s to copy.
`--control` redacts after the backup has ended.
"""

import json
import signal
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Organization,
    create_realm,
    run_case,
    run_cli,
    run_json,
    start_process,
    summarize_result,
)

EXPECTED = "the restored station lists the realm's events and records"
FILLER_MEBIBYTES = 40
MAINTENANCE_WAIT_SECONDS = 15


def redact_bodies(realm, post_id):
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    run_cli("record", "put", realm, "key", "second-value", "-c", "alpha")
    run_cli("record", "erase", realm, "key", "-c", "alpha")


def run_scenario():
    alpha = Organization("alpha")
    filler_realm, realm = create_realm("filler", "alpha"), create_realm("project", "alpha")
    run_cli(
        "post",
        filler_realm,
        "--lines",
        "--file",
        "-",
        "-c",
        "alpha",
        input=("x" * (1 << 19) + "\n") * 2 * FILLER_MEBIBYTES,
    )
    post_id = run_json("post", realm, "first message", "-c", "alpha")["event_id"]
    run_cli("post", realm, "second message", "-c", "alpha")
    for key in ("key", "other-key"):
        run_cli("record", "put", realm, key, "first-value", "-c", "alpha")
    output_directory = Path("backups")
    output_directory.mkdir()
    backup_path = output_directory / "station.backup"
    backup = start_process([BINARY, "station", "backup", backup_path, "--config", "alpha0"], "backup.log")
    while not any(path.stat().st_size for path in output_directory.iterdir()):
        assert backup.poll() is None, "the backup has exited without output"
        time.sleep(0.001)
    backup.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        redact_bodies(realm, post_id)
    time.sleep(MAINTENANCE_WAIT_SECONDS)
    backup.send_signal(signal.SIGCONT)
    assert backup.wait(60) == 0, Path("backup.log").read_text()
    if IS_CONTROL:
        redact_bodies(realm, post_id)
    alpha.restore_backup(backup_path)
    alpha.recover_station()
    run_cli("post", realm, "after the recovery", "-c", "alpha")
    commands = [("events", realm), ("record", "list", realm), ("record", "get", realm, "key")]
    results = [run_cli(*command, "-c", "alpha", "--retry-timeout", "8s", check=False) for command in commands]
    summaries = {
        " ".join(command).replace(realm, "REALM"): summarize_result(result)
        for command, result in zip(commands, results, strict=True)
        if result.returncode
    }
    doctor_status = alpha.nodes[0].run_command("doctor", "--scrub", check=False).returncode
    return not summaries, f"failures: {json.dumps(summaries)}; doctor --scrub has status {doctor_status}"


run_case(run_scenario, EXPECTED)
