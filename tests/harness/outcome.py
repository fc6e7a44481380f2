"""Runs the scenario of a case, cleans up, and reports the outcome as the exit status."""

import os
import shutil
import signal
import sys
import traceback

from harness.child_processes import kill_processes, processes
from harness.environment import WORK_DIRECTORY, log_progress
from harness.volumes import mount_points, unmount_file_system


def print_diagnostics():
    for path in sorted(WORK_DIRECTORY.glob("*.log")):
        log_progress(f"the end of {path.name}:\n{path.read_text(errors='replace')[-2000:]}")
    log_progress(f"exit statuses: {[(process.args[-1], process.poll()) for process in processes]}")
    traceback.print_exc()


def run_with_cleanup(run_scenario):
    """Return the result of `run_scenario`. Exit with status 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        return run_scenario()
    except Exception:
        print_diagnostics()
        sys.exit(2)
    finally:
        kill_processes()
        for directory in reversed(list(mount_points)):
            unmount_file_system(directory)
        if not os.getenv("KEEP_WORK_DIRECTORY"):
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def report_outcome(has_passed, expected, actual):
    print(f"expected: {expected}")
    print(f"got: {actual}")
    sys.exit(0 if has_passed else 1)


def run_case(run_scenario, expected):
    """`run_scenario` returns whether the result is correct, and a description of the result."""
    has_passed, actual = run_with_cleanup(run_scenario)
    report_outcome(has_passed, expected, actual)


def run_comparison_case(run_scenario):
    """`run_scenario` returns the expected and the actual value, which must be equal."""
    expected, actual = run_with_cleanup(run_scenario)
    report_outcome(expected == actual, expected, actual)
