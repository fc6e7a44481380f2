"""Builds, installs and runs the measured programs."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parents[2]
SERVER_DIRECTORY = REPOSITORY / "benches/peers/target/servers"


def build_program(workspace, name):
    """Builds the binary `name` in release mode and returns its path."""
    command = ["cargo", "build", "--release", "--bin", name]
    command.append("--message-format=json-render-diagnostics")
    messages = map(json.loads, subprocess.check_output(command, cwd=workspace).splitlines())
    return next(Path(message["executable"]) for message in messages if message.get("executable"))


def install_server(name, debian_package):
    """Returns `name` from PATH, or else unpacks it from Debian unstable into `SERVER_DIRECTORY`.

    Stable releases are too old for a fair comparison: JetStream 2.9 is several times slower.
    """
    path = shutil.which(name) or find_unpacked_server(name)
    if path:
        return path
    mirror = find_debian_mirror()
    if not mirror:
        sys.exit(f"error: {name} is not on PATH, and APT has no Debian mirror to download it from")
    with tempfile.TemporaryDirectory() as directory:
        # Private sources and lists need no root access and leave the system's unchanged.
        sources = Path(directory, "sources.list")
        sources.write_text(f"deb {mirror} unstable main\n")
        apt_get = ["apt-get", "-qq", f"-oDir::Etc::SourceList={sources}"]
        for option in ("Etc::SourceParts", "State::Lists", "Cache"):
            apt_get.append(f"-oDir::{option}={tempfile.mkdtemp(dir=directory)}")
        for action in (["update"], ["download", debian_package]):
            subprocess.run(apt_get + action, cwd=directory, stdout=sys.stderr, check=True)
        SERVER_DIRECTORY.mkdir(parents=True, exist_ok=True)
        archive = next(Path(directory).glob("*.deb"))
        subprocess.run(["dpkg-deb", "--extract", archive, SERVER_DIRECTORY], check=True)
    return find_unpacked_server(name)


def find_debian_mirror():
    if not shutil.which("apt-get"):
        return None
    command = ["apt-get", "indextargets", "--no-release-info", "--format", "$(REPO_URI)"]
    addresses = subprocess.check_output(command, text=True).split()
    return next((address for address in addresses if urlsplit(address).path == "/debian/"), None)


def find_unpacked_server(name):
    return next(SERVER_DIRECTORY.glob(f"usr/*bin/{name}"), None)


def format_list(numbers):
    return ",".join(map(str, numbers))


@contextlib.contextmanager
def start_process(command, cpus, **options):
    """Runs `command` on `cpus`, and kills its process group when the context ends."""
    command = ["taskset", "--cpu-list", format_list(cpus), *map(str, command)]
    with subprocess.Popen(command, start_new_session=True, **options) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def read_report(command, cpus, **environment):
    """Runs `command` on `cpus` and returns the JSON object that it prints."""
    environment = {**os.environ, **environment}
    with start_process(command, cpus, stdout=subprocess.PIPE, env=environment) as process:
        output, _ = process.communicate()
    if process.returncode != 0:
        sys.stderr.buffer.write(output)
        raise subprocess.CalledProcessError(process.returncode, " ".join(process.args))
    return json.loads(output)
