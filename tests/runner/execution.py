"""Runs one case, in its own network, mount and PID namespace if this machine permits them."""

import contextlib
import functools
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from runner.catalog import TESTS_DIRECTORY, Case, Duration

CASE_TIMEOUT_SECONDS = 1200
OUTCOMES = {0: "pass", 1: "fail"}
RELEASE_COMMITS = {
    "REALMLOG_BINARY_0_3_0": "e6fd68b1",
    "REALMLOG_BINARY_6391EE76": "6391ee76",
}
ISOLATION_COMMAND = [
    *("unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c"),
    # libfaketime names its shared memory by process id, which repeats between namespaces.
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"',
    "sh",
]
running_process_groups: set[int] = set()


@dataclass(frozen=True)
class Result:
    case: Case
    outcome: str
    duration: Duration
    log_path: Path


@functools.cache
def has_namespaces() -> bool:
    command = [*ISOLATION_COMMAND, "true"]
    return bool(shutil.which(command[0])) and subprocess.run(command, capture_output=True).returncode == 0


def prepare_environment(binary: Path, mock_peer: Path, releases_directory: Path) -> None:
    """Set the variables that the cases read, and remove those that would select the user's own credential."""
    paths = {
        name: os.environ.get(name, releases_directory / commit / "realmlog") for name, commit in RELEASE_COMMITS.items()
    }
    paths |= {"REALMLOG_BINARY": binary, "REALMLOG_MOCK_PEER": mock_peer}
    for name in [name for name in os.environ if name.startswith("REALMLOG_")]:
        del os.environ[name]
    os.environ.update({name: str(Path(path).absolute()) for name, path in paths.items()})
    os.environ.update(
        CARGO_NET_OFFLINE="true",
        PATH=f"{os.environ['PATH']}:/usr/sbin",
        PYTHONDONTWRITEBYTECODE="1",
        PYTHONPATH=str(TESTS_DIRECTORY),
        no_proxy="*",
    )


def kill_process_group(process_id: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process_id, signal.SIGKILL)


def kill_running_cases() -> None:
    for process_id in list(running_process_groups):
        kill_process_group(process_id)


def copy_server_logs(work_directory: Path, output_directory: Path) -> None:
    output_directory.mkdir(exist_ok=True)
    for path in filter(Path.is_file, work_directory.glob("*/*.log")):
        shutil.copy(path, output_directory)


def run_case(case: Case, case_arguments: list[str], log_directory: Path, keeps_files: bool) -> Result:
    """Run `case`. Its outcome is "pass", "fail" or "error". With `keeps_files`, its files stay in `log_directory`."""
    command = [*(ISOLATION_COMMAND if has_namespaces() else []), sys.executable, str(case.path), *case_arguments]
    log_path, start_time = log_directory / f"{case.path.stem}.log", time.monotonic()
    work_directory = Path(
        tempfile.mkdtemp(prefix=f"{case.path.stem}-", dir=log_directory) if keeps_files else tempfile.mkdtemp()
    )
    # Some cases run a node as another user.
    work_directory.chmod(0o1777)
    with log_path.open("w") as log_file:
        process = subprocess.Popen(
            command,
            env=os.environ | {"TMPDIR": str(work_directory), "KEEP_WORK_DIRECTORY": "1"},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            # Not a new session: Linux can share the CPUs equally among sessions, which starves the other suites.
            process_group=0,
        )
    running_process_groups.add(process.pid)
    timer = threading.Timer(CASE_TIMEOUT_SECONDS, kill_process_group, [process.pid])
    timer.start()
    _, wait_status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(wait_status)
    timer.cancel()
    kill_process_group(process.pid)
    running_process_groups.remove(process.pid)
    outcome = OUTCOMES.get(process.returncode, "error")
    # Python also exits with status 1 if it cannot load the script.
    if outcome == "fail" and "expected" not in log_path.read_text(errors="replace"):
        outcome = "error"
    if outcome not in case.accepted_outcomes:
        copy_server_logs(work_directory, log_directory / case.path.stem)
    if not keeps_files:
        shutil.rmtree(work_directory, ignore_errors=True)
    return Result(case, outcome, Duration(time.monotonic() - start_time, usage.ru_utime + usage.ru_stime), log_path)
