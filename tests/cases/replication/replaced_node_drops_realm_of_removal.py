"""A node with a new disk drops a realm from which another organization has removed its own, while it replays that realm.

Alpha removes beta's only member. Beta's nodes keep their copy although other realms fill the budget. Each node then gets an
empty data directory in turn, and `doctor` passes before the next. With --control the nodes restart with their data.
"""

import shutil
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    get_doctor_line,
    get_person_reference,
    invite_person,
    post_filler,
    post_lines,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER, BUSY_REALMS = "EARLY-MESSAGE", [f"busy{index}" for index in range(8)]


def export_realm(node, realm):
    """Return whether the operator's export has the first posts, and the command's last line."""
    path = Path(f"{node.directory}.export")
    result = node.run_command(
        "audit", "export", "--realm", realm, "--bodies", "-o", path, "--retry-timeout", "5s", check=False
    )
    is_complete = result.returncode == 0 and MARKER.encode() in path.read_bytes() and "omitted" not in result.stdout
    path.unlink(missing_ok=True)
    return is_complete, "complete" if is_complete else (result.stderr + result.stdout).strip().splitlines()[-1][:120]


def run_scenario():
    create_organization("alpha")
    members = create_organization("beta", 3, MEMBER_TABLE)
    create_organization("gamma")
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    for name in BUSY_REALMS:
        run_cli("realm", "create", name, "-c", "gamma")
        invite_person("beta", name, "gamma")
    post_lines("project", "alpha", [f"{MARKER}-{index}" for index in range(20)])
    post_filler("project", "alpha", 25 << 20)
    run_cli("post", "project", "last", "-c", "beta")
    time.sleep(2)
    run_cli("member", "remove", "project", get_person_reference("beta"), "-c", "alpha")
    time.sleep(2)
    for name in BUSY_REALMS:
        post_filler(name, "gamma", 12 << 20)
    time.sleep(5)
    exports = [export_realm(node, realm) for node in members]
    if not all(is_complete for is_complete, _ in exports):
        raise RuntimeError(f"expected three complete copies before the replacement, got {exports}")
    for node in members:
        node.stop_server()
        if not IS_CONTROL:
            shutil.rmtree(node.directory / "data")
        node.start_server()
        node.wait_until_ready()
        time.sleep(8)
        wait_until(lambda: get_doctor_line(node, "realms").startswith("ok"), 40, "the node has caught up", 1)
    exports = [export_realm(node, realm) for node in members]
    return all(
        is_complete for is_complete, _ in exports
    ), f"the exports of the three nodes: {[text for _, text in exports]}"


run_case(run_scenario, "every node of beta still exports the realm with all its bodies")
