"""Gives nodes an archive in a directory or in MinIO, and waits for its volumes."""

import contextlib
import os
import urllib.request
from pathlib import Path

from harness.child_processes import start_process
from harness.environment import WORK_DIRECTORY
from harness.files import find_files_with
from harness.ports import allocate_port
from harness.waiting import wait_until


def create_archive_table(directory, interval="2s"):
    Path(directory).mkdir(exist_ok=True)
    return f'[archive]\ndirectory = "{Path(directory).resolve()}"\ninterval = "{interval}"\n'


def enable_archive(nodes, disk_budget="64 MiB"):
    """Restart `nodes` with a directory archive that has 1 s rounds, and return that directory."""
    storage_table = f'[storage]\ndisk_budget = "{disk_budget}"\nmin_local_history = "1s"\n'
    for node in nodes:
        node.restart_server(storage_table + create_archive_table("archive", "1s"))
    return WORK_DIRECTORY / "archive"


def wait_for_manifest(marker, timeout_seconds=30):
    """Return the manifest of the volume in `archive` that contains `marker`. It is the volume's last object."""

    def find_manifest():
        paths = [path.with_suffix(".manifest") for path in find_files_with("archive", marker)]
        return next(filter(Path.exists, paths), None)

    return wait_until(find_manifest, timeout_seconds, f"a complete volume with {marker}")


def start_minio():
    """Return the port of a new MinIO with the bucket `bucket`, the user `test-user` and `archive.secret`."""
    port = allocate_port()
    Path("minio/bucket").mkdir(parents=True)
    Path("archive.secret").write_text("test-secret-key")
    environment = dict(
        os.environ,
        MINIO_ROOT_USER="test-user",
        MINIO_ROOT_PASSWORD="test-secret-key",
        MINIO_BROWSER="off",
        MINIO_UPDATE="off",
    )
    start_process(["minio", "server", "minio", "--address", f"127.0.0.1:{port}"], "minio.log", env=environment)

    def is_ready():
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(f"http://127.0.0.1:{port}/minio/health/cluster", timeout=5).status == 200

    wait_until(is_ready, 60, "MinIO")
    return port
