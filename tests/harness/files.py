"""Inspects the files of nodes and archives."""

import contextlib
import subprocess
import threading
import time
from pathlib import Path

from harness.waiting import wait_until


def find_files_with(directory, marker):
    """Return the files below `directory` that contain `marker`, which is a string or bytes."""
    paths, marker_bytes = [], marker.encode() if isinstance(marker, str) else marker
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(OSError):
            if path.is_file() and marker_bytes in path.read_bytes():
                paths.append(path)
    return paths


def measure_directory(directory):
    byte_count = 0
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(OSError):
            byte_count += path.stat().st_size if path.is_file() else 0
    return byte_count


def sample_disk_usage(node):
    """Return a list to which a thread appends the MiB that the node's data directory occupies, every 50 ms."""
    sizes = []

    def append_sizes():
        while output := subprocess.run(["du", "-sk", node.directory / "data"], capture_output=True, text=True).stdout:
            sizes.append(int(output.split()[0]) / 1024)
            time.sleep(0.05)

    threading.Thread(target=append_sizes, daemon=True).start()
    wait_until(lambda: sizes, 10, "the first sample")
    return sizes
