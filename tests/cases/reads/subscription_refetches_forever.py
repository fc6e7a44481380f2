"""A subscription never passes released history in which 128 consecutive entries have over 32 MiB of unselected bodies.

With --control the unselected bodies total 20 MB, which fits the cache of fetched blocks.
"""

import os
import re
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    enable_archive,
    find_files_with,
    post_message,
    run_case,
    run_cli,
    start_process,
    wait_until,
)

EXPECTED = "`tail project/chat --from-start` prints both posts of the circle within 30 s, as `events` does, and `audit export` succeeds"
TIMEOUT_SECONDS = 30


def get_read_byte_count(node):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{node.process.pid}/io").read_text())[1])


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    enable_archive([node])
    run_cli("realm", "create", "project", "-c", "alpha")
    run_cli("realm", "create", "filler", "-c", "alpha")
    for circle in ("chat", "files"):
        run_cli("circle", "create", f"project/{circle}", "-c", "alpha")
    post_message("project/chat", "chat-post-0")
    for _ in range(20 if IS_CONTROL else 40):
        post_message("project/files", "large-file-" + os.urandom(500_000).hex())
    post_message("project/chat", "chat-post-1")
    for _ in range(45):
        post_message("filler", os.urandom(500_000).hex())

    def check_release_or_post():
        """A pack can keep a body that was not archived yet, and is swept only above half of `disk_budget`."""
        has_large_body = bool(find_files_with(node.directory / "data", "large-file-"))
        if has_large_body:
            post_message("filler", os.urandom(500_000).hex())
        return not has_large_body

    wait_until(check_release_or_post, 60, "the large bodies are released")

    listed_count = len(re.findall(r"chat-post-\d", run_cli("events", "project/chat", "-c", "alpha").stdout))
    read_byte_count = get_read_byte_count(node)
    subscriber = start_process([BINARY, "tail", "project/chat", "--from-start", "-c", "alpha"], "tail.log")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline and "chat-post-1" not in Path("tail.log").read_text():
        time.sleep(0.25)
    output = Path("tail.log").read_text()
    printed_count = len(re.findall(r"chat-post-\d", output))
    subscriber_status = subscriber.poll()
    read_mib = (get_read_byte_count(node) - read_byte_count) >> 20
    subscriber.terminate()
    export = run_cli(
        "audit",
        "export",
        "--realm",
        "project",
        "-o",
        "export.bin",
        "--retry-timeout",
        "20s",
        "-c",
        "alpha",
        check=False,
    )
    actual = (
        f"`events` listed {listed_count} posts; `tail` printed {printed_count}, has exit status {subscriber_status} and "
        f"{len(output)} bytes of output; the node read {read_mib} MiB meanwhile; "
        f"`audit export` has exit status {export.returncode} {export.stderr.strip()[-160:] if export.returncode else ''}"
    )
    return printed_count == 2 and export.returncode == 0, actual


run_case(run_scenario, EXPECTED)
