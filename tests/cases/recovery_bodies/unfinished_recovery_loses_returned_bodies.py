"""While a recovery still waits for a skipped organization, a returning realm opens before it is archived again.

docs/archive.md: "While the archive fails, that realm stays closed [...] and the former station keeps its copy."
alpha has recovered with `--skip-unreachable`, because gamma, which is in no realm, is down. A later realm leaves alpha,
which erases its archived bodies, and returns while the archive is unavailable. A restore then loses a message that had
been archived. The control lets gamma report, which ends the recovery.
"""

import json
import os
import signal
import subprocess
from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    Organization,
    create_realm,
    enable_fault_injection,
    is_commit_before_copy,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    set_faults,
    start_transfer,
    wait_until,
)

EXPECTED = "the returned realm takes no commit while the archive fails, and the message survives a restore"
MARKER = "ARCHIVED-PRIVATE-MESSAGE"


def has_marker(directory):
    return subprocess.run(["grep", "-rqs", MARKER, directory]).returncode == 0


def transfer_realm(realm, target):
    path = f"{target.name}-acceptance.json"
    retry_cli("station", "accept-transfer", realm, "--output", path, "--config", target.nodes[0].directory)
    run_cli("realm", "transfer", path, "-c", "alpha")


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    enable_fault_injection(alpha.nodes[0])
    Path("archive").mkdir()
    for organization in [alpha, beta]:
        organization.stop_servers()
        with open(organization.nodes[0].directory / "node.toml", "a") as config_file:
            config_file.write('[storage]\nmin_local_history = "1s"\ncheckpoint_interval_seconds = 1\n')
            if organization is alpha:
                config_file.write(f'[archive]\ndirectory = "{WORK_DIRECTORY}/archive"\ninterval = "1s"\n')
        organization.start_servers()
        organization.nodes[0].wait_until_ready()
    assert wait_until(lambda: list(Path("archive").rglob("*.manifest")), 30)
    alpha.nodes[0].run_command("station", "backup", "first.backup")
    if not IS_CONTROL:
        gamma.stop_servers()
    alpha.restore_backup("first.backup")
    alpha.recover_station("--wait", 5, "--skip-unreachable")
    set_faults(alpha.nodes, transfer="ignore_recovery")

    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    alpha_id = run_json("realm", "show", realm, "-c", "alpha")["head"]["station"]
    run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    alpha.nodes[0].run_command("station", "backup", "second.backup")
    event_id = run_json("post", f"{realm}/private", MARKER, "-c", "alpha")["event_id"]
    assert wait_until(lambda: has_marker("archive"), 30)
    transfer_realm(realm, beta)
    retry_cli("post", realm, "at beta", "-c", "alpha")
    assert wait_until(lambda: not has_marker("archive"), 30)

    os.rename("archive", "unmounted-archive")
    retry_cli("station", "accept-transfer", realm, "--output", "return.json", "--config", alpha.nodes[0].directory)
    transfer = start_transfer("return.json", "alpha")
    # A copy waits for the archive, so this is the window in which the realm must not open at alpha.
    wait_until(lambda: transfer.poll() is not None, 15)
    post = run_cli("post", realm, "at alpha again", "-c", "alpha", "--retry-timeout", "10s", check=False)
    assert not is_commit_before_copy() or transfer.wait(60) == 0, "the uncopied return must commit"
    is_open = post.returncode == 0 and run_json("realm", "show", realm, "-c", "beta")["head"]["station"] == alpha_id
    wait_until(lambda: not has_marker("beta0/data"), 30 * is_open)
    transfer.kill()
    alpha.stop_servers(signal.SIGKILL)
    os.rename("unmounted-archive", "archive")
    if not IS_CONTROL:
        gamma.start_servers()
    alpha.restore_backup("second.backup")
    alpha.recover_station()

    def read_body_status():
        events = json.loads(retry_cli("events", realm, "--json", "-c", "alpha").stdout)["events"]
        return next(event["body_status"] for event in events if event["event_id"] == event_id)

    wait_until(lambda: read_body_status() == "available", 5)
    status = read_body_status()
    return not is_open and status == "available", (
        f"the realm opened at alpha while the archive failed: {is_open}; after the restore the message is {status}; "
        f"some file has its text: {has_marker('.')}"
    )


run_case(run_scenario, EXPECTED)
