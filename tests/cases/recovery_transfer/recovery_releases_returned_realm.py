"""A plain recovery deletes the restored copy of a realm that left and returned, with the bodies that only it holds.

A realm with a private circle goes from alpha to beta and back after alpha's backup, and beta then refills its mirror.
While the recovery still pulls beta's tenure, gamma, which is in no realm, reports. Short pauses of the two peers fix
that order. gamma's report finds the partial mirror, takes beta for the present station and releases the realm.
In the control gamma reports last. `--archive` gives alpha an archive.
"""

import json
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    WORK_DIRECTORY,
    Organization,
    build_recover_arguments,
    create_realm,
    log_progress,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    run_recovery,
    start_process,
    summarize_result,
    wait_until,
)

EXPECTED = "the private record and message of the backup are available after the recovery"
MARKER = "PRIVATE-CONTENT"
HAS_ARCHIVE = "--archive" in sys.argv


def has_marker(directory):
    return subprocess.run(["grep", "-rqs", MARKER, directory]).returncode == 0


def transfer_realm(realm, target):
    path = f"{target.name}-acceptance.json"
    retry_cli("station", "accept-transfer", realm, "--output", path, "--config", target.nodes[0].directory)
    run_cli("realm", "transfer", path, "-c", "alpha")
    retry_cli("post", realm, f"at {target.name}", "-c", "alpha")


def post_messages(realm, count):
    Path("message.txt").write_text("x" * 1_000_000)
    for _ in range(count):
        run_cli("post", realm, "--file", "message.txt", "-c", "alpha")


def count_mirror_bytes():
    return sum(path.stat().st_size for path in Path("alpha0/data/mirror").glob("*.messages"))


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    Path("archive").mkdir()
    alpha.stop_servers()
    with open(alpha.nodes[0].directory / "node.toml", "a") as config_file:
        config_file.write('[storage]\nmin_local_history = "60s"\n')
        config_file.write(HAS_ARCHIVE * f'[archive]\ndirectory = "{WORK_DIRECTORY}/archive"\ninterval = "1s"\n')
    alpha.start_servers()
    alpha.nodes[0].wait_until_ready()
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    circle = f"{realm}/private"
    run_cli("circle", "create", circle, "-c", "alpha")
    event_ids = [
        run_json("post", circle, MARKER, "-c", "alpha")["event_id"],
        run_json("record", "put", circle, "key", MARKER, "-c", "alpha")["event_id"],
    ]
    assert not HAS_ARCHIVE or wait_until(lambda: has_marker("archive"), 80)
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    transfer_realm(realm, beta)
    post_messages(realm, 150)
    transfer_realm(realm, alpha)
    retry_cli("post", realm, "beta has the last commit", "-c", "beta")
    assert wait_until(lambda: not has_marker("beta0/data/governed"), 100)
    beta.stop_servers()
    shutil.rmtree("beta0/data/mirror")
    beta.start_servers()
    retry_cli("post", realm, "beta has refilled its mirror", "-c", "beta")
    time.sleep(1)
    assert not HAS_ARCHIVE or has_marker("archive")

    alpha.restore_backup("alpha.backup")
    key_path = alpha.certify_key()
    time.sleep(2)
    gamma.nodes[0].process.send_signal(signal.SIGSTOP)
    start_process([BINARY, *build_recover_arguments(key_path, "--config", "alpha0")], "recover.log")
    deadline = time.monotonic() + 30
    while count_mirror_bytes() < 10_000_000:
        assert time.monotonic() < deadline
        time.sleep(0.002)
    beta.nodes[0].process.send_signal(signal.SIGSTOP)
    log_progress("mirror", count_mirror_bytes())
    if not IS_CONTROL:
        gamma.nodes[0].process.send_signal(signal.SIGCONT)
    time.sleep(2)
    beta.nodes[0].process.send_signal(signal.SIGCONT)
    time.sleep(8 * IS_CONTROL)
    gamma.nodes[0].process.send_signal(signal.SIGCONT)
    run_recovery(alpha.nodes[0], key_path)
    retry_cli("post", realm, "after the recovery", "-c", "alpha")

    def list_body_statuses():
        events = json.loads(retry_cli("events", realm, "--limit", 7, "--json", "-c", "alpha").stdout)["events"]
        return [event["body_status"] for event in events if event["event_id"] in event_ids]

    has_passed = wait_until(lambda: list_body_statuses() == ["available"] * 2, 10)
    return has_passed, (
        f"`station recover` exited with status 0; body statuses {list_body_statuses()}; "
        f"the archive has their text: {has_marker('archive')}; "
        f"record get: {summarize_result(run_cli('record', 'get', circle, 'key', '-c', 'alpha', check=False))}"
    )


run_case(run_scenario, EXPECTED)
