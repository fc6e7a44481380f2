"""`tail --all --cursor-file` does not save its position on SIGINT or SIGTERM, so the next run repeats events.

`--control` ends the first run with `--count 1` instead of a signal.
"""

import os
import signal
import time
from pathlib import Path

from harness import BINARY, IS_CONTROL, create_organization, create_realm, run_case, run_cli, start_process, wait_until


def run_scenario():
    create_organization("alpha")
    create_realm("project", "alpha")
    command = [BINARY, "tail", "--all", "--cursor-file", "cursors.json"]
    run_cli(*command[1:], "--count", 0)
    repeated = []
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        name = signal_number.name
        saved_time = os.stat("cursors.json").st_mtime_ns
        process = start_process(
            command + ["--count", 1] * IS_CONTROL,
            "tail.log",
            stdout=open(f"{name}.txt", "w"),
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        # The file is written at each heartbeat, so the next write is at least 2 s away.
        wait_until(lambda: os.stat("cursors.json").st_mtime_ns != saved_time, 5, interval_seconds=0.02)
        run_cli("post", "project", f"before-{name}")
        wait_until(lambda: f"before-{name}" in Path(f"{name}.txt").read_text(), 20, "the first run's event", 0.02)
        time.sleep(0.3)
        if not IS_CONTROL:
            process.send_signal(signal_number)
        process.wait(20)
        run_cli("post", "project", f"after-{name}")
        if f"before-{name}" in run_cli(*command[1:], "--count", 1).stdout:
            repeated.append(name)
            run_cli(*command[1:], "--count", 1)
    return not repeated, f"the next run repeated the event after these signals: {repeated}"


run_case(run_scenario, "the next run starts after the last event that the first run printed")
