"""A node that rejoins with a new disk during a transfer to its station never has a complete realm list again.

It serves every realm and `doctor` passes, but `tail --all` fails and no offboarding finishes through it.
All settings are defaults; the link has a delay. `--control` starts the node after the transfer has ended.
"""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    DelayedLink,
    create_organization,
    create_pending_realm,
    is_commit_before_copy,
    run_cli,
    run_comparison_case,
    run_json,
    start_transfer,
)

LINK_DELAY_SECONDS = 0.2
POST_COUNT = 40
TIMEOUT_SECONDS = 40


def run_tail(options):
    try:
        command = [BINARY, "tail", "--all", "--retry-timeout", "3s", *options]
        return subprocess.run(command, capture_output=True, text=True, timeout=10).stderr.strip()
    except subprocess.TimeoutExpired:
        return "running"


def check_rejoin():
    link = DelayedLink(0)
    create_organization("alpha", prepare_node=link.add_node, worker_threads=None)
    first, _, node = create_organization("beta", 3, prepare_node=link.add_node, worker_threads=None)
    realm, _ = create_pending_realm()
    admin_options = ["--credential", "beta-admin.json", "--endpoint", node.url]
    run_cli("grant", "issue", "leaver", "-o", "leaver.json", *admin_options)
    # The new station has to fetch these bodies, so the transfer takes about 10 s.
    run_cli("circle", "create", "project/private", "-c", "alpha")
    for _ in range(POST_COUNT):
        run_cli("post", "project/private", "-f", "-", "-c", "alpha", input=os.urandom(500_000).hex())
    node.stop_server()
    shutil.rmtree(node.directory / "data")

    first.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    link.delay_seconds = LINK_DELAY_SECONDS
    transfer = start_transfer("acceptance.json", "alpha")
    if is_commit_before_copy():
        transfer.wait(150)
    if not IS_CONTROL:
        node.start_server()
        node.wait_until_ready(90)
        time.sleep(4)
    link.delay_seconds = 0
    assert transfer.wait(150) == 0, Path("transfer.log").read_text()
    run_cli("post", realm, "after the transfer", "--retry-timeout", "90s", "-c", "beta")
    if IS_CONTROL:
        node.start_server()
        node.wait_until_ready(90)

    options, deadline = ["--credential", "beta.json", "--endpoint", node.url], time.monotonic() + TIMEOUT_SECONDS
    run_cli("events", realm, *options)
    arguments = ["realm", "list", "--retry-timeout", "40s", *options]
    while (is_incomplete := run_json(*arguments)["is_incomplete"]) and time.monotonic() < deadline:
        time.sleep(1)
    print(f"doctor exits with status {node.run_command('doctor', check=False).returncode}")
    offboarding = run_cli("person", "offboard", "leaver", "--json", *admin_options, check=False)
    print(offboarding.stdout, offboarding.stderr)
    actual = {
        "is_incomplete": is_incomplete,
        "tail": run_tail(options),
        "has_left_all_realms": json.loads(offboarding.stdout)["has_left_all_realms"],
    }
    return {"is_incomplete": False, "tail": "running", "has_left_all_realms": True}, actual


run_comparison_case(check_rejoin)
