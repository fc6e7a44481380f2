"""Gives a node the memory of a small machine, so that thousands of records have the effect of millions."""

from pathlib import Path

from harness.nodes import Node


def limit_memory(node, kib):
    """From its next start, `node` reads a `MemTotal` of `kib`, as in a container. The kernel enforces no limit."""
    path = Path(f"{node.name}.meminfo").absolute()
    path.write_text(f"MemTotal: {kib} kB\n")
    prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {path} /proc/meminfo && exec "$@"', "sh"]
    node.start_server = lambda *arguments, **options: Node.start_server(node, *arguments, prefix=prefix, **options)
