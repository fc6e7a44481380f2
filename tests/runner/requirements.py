"""Finds what a case needs beyond the binary, from the names in its source, and whether this machine has it."""

import functools
import glob
import os
import re
import shutil
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from runner.catalog import TESTS_DIRECTORY, Case
from runner.execution import RELEASE_COMMITS, has_namespaces


@dataclass(frozen=True)
class Requirement:
    description: str
    source_pattern: str
    is_available: Callable[[], object]


def require_program(program: str, source_pattern: str | None = None) -> Requirement:
    return Requirement(program, source_pattern or rf"\b{program}\b", lambda: shutil.which(program))


def require_file(description: str, source_pattern: str, variable: str) -> Requirement:
    return Requirement(description, source_pattern, lambda: Path(os.environ[variable]).exists())


def is_successful(*command: str) -> bool:
    return bool(shutil.which(command[0])) and subprocess.run(command, capture_output=True).returncode == 0


def has_time_namespaces() -> bool:
    """Return whether a program enters a new time namespace at `exec`, which older kernels do only at `fork`."""
    test_command = f'test "$(readlink /proc/$$/ns/time)" != "$(readlink /proc/{os.getpid()}/ns/time)"'
    return is_successful("unshare", "--time", "sh", "-c", test_command)


VOLUME_PATTERN = r"LoopVolume|open_fixture|move_\w+_to_volume|mkfs"
REQUIREMENTS = [
    Requirement(
        "root and namespaces",
        rf'{VOLUME_PATTERN}|mount_file_system|NameServer|"u?mount"|"(ip|tc|nft)[" ]|unshare|setpriv|chown|\buser=',
        has_namespaces,
    ),
    Requirement("time namespaces", '"--boottime"', has_time_namespaces),
    Requirement("loop devices", VOLUME_PATTERN, lambda: is_successful("losetup", "--find")),
    require_program("mkfs.ext4", VOLUME_PATTERN),
    require_program("xz", "open_fixture"),
    require_program("fsfreeze", VOLUME_PATTERN),
    Requirement("strace", r"\bstrace\b", lambda: is_successful("strace", "true")),
    Requirement("libfaketime", "(?i)faketime", lambda: glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")),
    require_program("nginx", r'start_nginx|"nginx"'),
    require_program("haproxy", r'start_haproxy|"haproxy"'),
    require_program("minio"),
    require_program("chromedriver"),
    require_program("nft"),
    require_program("setpriv"),
    require_program("openssl", r"openssl|create_authority"),
    require_program("cc", '"cc"'),
    require_program("cargo", "build_rust_client"),
    Requirement(
        "Node.js and sdk/typescript/install",
        r"(run|build)_typescript_",
        lambda: shutil.which("node") and (TESTS_DIRECTORY.parent / "sdk/typescript/node_modules/tsx").exists(),
    ),
    require_file("the mock_peer example", "mock_peer", "REALMLOG_MOCK_PEER"),
    *(
        require_file(f"a build of commit {commit}", variable.removeprefix("REALMLOG_"), variable)
        for variable, commit in RELEASE_COMMITS.items()
    ),
]


def read_source(path: Path) -> str:
    """Return the source of `path`, followed by that of the scenario modules that it imports."""
    source = path.read_text()
    modules = re.findall(r"^from harness\.scenarios\.(\w+)", source, re.MULTILINE)
    return source + "".join(read_source(TESTS_DIRECTORY / f"harness/scenarios/{module}.py") for module in modules)


@functools.cache
def is_missing(requirement: Requirement) -> bool:
    return not requirement.is_available()


def find_missing_requirement(case: Case) -> str | None:
    source = read_source(case.path)
    requirements = [requirement for requirement in REQUIREMENTS if re.search(requirement.source_pattern, source)]
    return next((requirement.description for requirement in requirements if is_missing(requirement)), None)
