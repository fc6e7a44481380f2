"""Attaches strace to a running node, to count, delay or fail its system calls."""

from pathlib import Path

from harness.child_processes import start_process
from harness.waiting import wait_until


def is_traced(thread_id):
    """Return whether a tracer is attached to the thread, or the thread has ended."""
    try:
        return "\nTracerPid:\t0\n" not in Path(f"/proc/{thread_id}/status").read_text()
    except OSError:
        return True


def attach_strace(node, *options, thread_name=None, log_name="strace.log"):
    """Trace all threads of `node`, or those named `thread_name`. Return strace's process once it is attached."""
    targets = (
        [f"-p{thread_id}" for thread_id in node.list_thread_ids(thread_name)]
        if thread_name
        else ["-f", f"-p{node.process.pid}"]
    )
    tracer = start_process(["strace", *options, *targets], log_name)
    wait_until(lambda: all(map(is_traced, node.list_thread_ids(thread_name))), 30, f"strace at {node.name}", 0.05)
    return tracer
