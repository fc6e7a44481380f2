"""Gives a node the memory of a small machine, so that thousands of records have the effect of millions."""

import time
from pathlib import Path

from harness.nodes import Node


def limit_memory(node, kib):
    """From its next start, `node` reads a `MemTotal` of `kib`, as in a container. The kernel enforces no limit."""
    path = Path(f"{node.name}.meminfo").absolute()
    path.write_text(f"MemTotal: {kib} kB\n")
    prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {path} /proc/meminfo && exec "$@"', "sh"]
    node.start_server = lambda *arguments, **options: Node.start_server(node, *arguments, prefix=prefix, **options)


def submit_events(writer, submissions):
    """Return "committed", or the code of a refusal or of a lack of memory."""
    while (outcome := writer.submit_batch(submissions)[-1]).status == "unknown":
        if outcome.code == "storage_unavailable":
            break
        time.sleep(0.1)
    return outcome.code or outcome.status
