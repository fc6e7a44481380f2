"""Runs `realmlog` commands."""

import json
import os
import time
from pathlib import Path

from harness.child_processes import run_process, run_program
from harness.environment import BINARY

default_binary = BINARY


def set_default_binary(binary):
    """Use `binary` for every later command and server that names none."""
    global default_binary
    default_binary = binary


def build_cli_command(*arguments, binary=None):
    return [binary or default_binary, *arguments]


def run_cli(*arguments, binary=None, **options):
    """Run a command with the `options` of `run_process`."""
    return run_process(build_cli_command(*arguments, binary=binary), **options)


def run_json(*arguments, **options):
    return json.loads(run_cli("--json", *arguments, **options).stdout)


def retry_cli(*arguments, timeout_seconds=30, **options):
    """Repeat a command until it exits with status 0, and raise its error after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while (result := run_cli(*arguments, check=time.monotonic() > deadline, **options)).returncode:
        time.sleep(0.2)
    return result


def create_shell_environment(**variables):
    """Return the environment with `variables`, and with BINARY in PATH as `realmlog`, whatever its file name."""
    link_path = Path("shell-bin/realmlog").absolute()
    if not link_path.exists():
        link_path.parent.mkdir()
        link_path.symlink_to(BINARY)
    return dict(os.environ, PATH=f"{link_path.parent}:{os.environ['PATH']}", **variables)


def run_shell_script(shell, source, **variables):
    """Run `source` with `realmlog` in PATH, and return its standard output."""
    return run_program([shell, "-c", source], env=create_shell_environment(**variables))
