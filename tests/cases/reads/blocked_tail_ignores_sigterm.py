"""`tail --all` ignores SIGTERM and SIGINT while its standard output is full, and does not save `--cursor-file`.

It writes on the only runtime thread, which also polls the signal handlers. A supervisor's SIGKILL then leaves the file
without the printed events, and the next run repeats them. In the control the pipe is read.
"""

import contextlib
import subprocess
import threading
import time
from pathlib import Path

from harness import BINARY, IS_CONTROL, create_organization, run_case, run_cli, start_process, wait_until


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    command = [BINARY, "tail", "--all", "--cursor-file", "cursors.json"]
    process = start_process(command, "tail.log", stdout=subprocess.PIPE)
    if IS_CONTROL:
        threading.Thread(target=process.stdout.read, daemon=True).start()
    cursor_file = Path("cursors.json")
    wait_until(cursor_file.exists, 30, "the cursor file", interval_seconds=0.1)
    initial_cursors = cursor_file.read_text()
    run_cli("post", "project", "--lines", "--file", "-", input=("x" * 500 + "\n") * 1000)
    time.sleep(1)
    process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(5)
    status, is_saved = process.poll(), cursor_file.read_text() != initial_cursors
    return status is not None and is_saved, f"exit status {status}, is_saved={is_saved}"


run_case(run_scenario, "`tail` saves its cursors and exits within 5 s of SIGTERM")
