"""`node finish-move` accepts a copy whose `data/governed/` is incomplete, and tells the operator to erase the original.

The second half of the copy's message segment is zeros, as after an interrupted copy that preallocates its files. The node
becomes ready and `doctor` passes, so the original is erased. With --truncate the file is short instead, and with --three all
nodes of a station of three move. With --control the copy is complete.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    count_body_statuses,
    create_organization,
    find_files_with,
    post_lines,
    run_case,
    run_cli,
    summarize_result,
)

MARKER, MESSAGE_COUNT = "CONFIRMED-MESSAGE-" + "x" * 500, 200


def damage_file(path):
    byte_count = path.stat().st_size
    os.truncate(path, byte_count // 2)
    if "--truncate" not in sys.argv:
        os.truncate(path, byte_count)


def run_scenario():
    nodes = create_organization(
        "alpha", 3 if "--three" in sys.argv else 1, "[storage]\ncheckpoint_interval_seconds = 2\n"
    )
    run_cli("realm", "create", "project", "-c", "alpha")
    post_lines("project", "alpha", [f"{MARKER}-{index}" for index in range(MESSAGE_COUNT)])
    # Two checkpoints purge the posts from the Raft log.
    for _ in range(2):
        time.sleep(5)
        run_cli("record", "put", "project", "key", "value", "-c", "alpha")
    for node in nodes:
        node.stop_server()
    originals = [node.directory for node in nodes]
    for node, original in zip(nodes, originals):
        code = json.loads(node.run_command("node", "begin-move", "--json").stdout)["code"]
        node.directory = Path(f"{original}-moved")
        subprocess.run(["cp", "-a", original, node.directory], check=True)
        if not IS_CONTROL:
            damage_file(next(node.directory.glob("data/governed/*.messages")))
        finish = node.run_command("node", "finish-move", code, check=False)
        if finish.returncode:
            return not IS_CONTROL, f"finish-move: {summarize_result(finish)}"
    for node in nodes:
        node.start_server()
    ready_statuses = [node.wait_until_ready(10, check=False).returncode for node in nodes]
    doctor_statuses = [node.run_command("doctor", check=False).returncode for node in nodes]
    for original in originals:
        shutil.rmtree(original)
    statuses = count_body_statuses("project", "alpha")
    return statuses == {"available": MESSAGE_COUNT}, (
        f"finish-move: {summarize_result(finish)}; node status exits {ready_statuses} and doctor {doctor_statuses}; a read after the "
        f"originals were erased: {statuses}; {len(find_files_with('.', f'{MARKER}-{MESSAGE_COUNT - 1}'))} files hold the last message"
    )


run_case(run_scenario, f"finish-move refuses the copy, or the moved station has all {MESSAGE_COUNT} messages")
