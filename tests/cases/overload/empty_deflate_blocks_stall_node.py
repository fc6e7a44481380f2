"""Compressed batches without a credential stop another client's writes for many seconds.

CORE-14; api.md, Overload. 64 requests carry 8 MB of empty deflate blocks in all. They expand to 0 bytes, so no limit
applies, but the node builds Huffman tables for each block on a worker thread. With `--large`, two requests of 8 MB delay
a post of 256 KiB. `--control` sends the same bytes without `encoding=zlib`.
"""

import contextlib
import sys
import threading
import time
import urllib.request
from pathlib import Path

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli

REQUEST_COUNT, REQUEST_BYTES, POST_BYTES = (2, 8_000_000, 256 << 10) if "--large" in sys.argv else (64, 125_000, 4)
FOUR_EMPTY_BLOCKS = b"\x02\x08\x20\x80\x00"
BODY = b"\x78\x9c" + FOUR_EMPTY_BLOCKS * (REQUEST_BYTES // 5) + b"\x03\x00\x00\x00\x00\x01"
MAX_DURATION_SECONDS = 3


def send_batch(node):
    with contextlib.suppress(OSError):
        urllib.request.urlopen(f"{node.url}/v1/batch{'' if IS_CONTROL else '?encoding=zlib'}", BODY, timeout=120)


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    Path("post.txt").write_text("p" * POST_BYTES)
    threads = [threading.Thread(target=send_batch, args=(node,)) for _ in range(REQUEST_COUNT)]
    for thread in threads:
        thread.start()
    durations, statuses = [], set()
    while not durations or any(thread.is_alive() for thread in threads):
        start_time = time.monotonic()
        statuses.add(run_cli("post", realm, "--file", "post.txt", "-c", "alpha", check=False).returncode)
        durations.append(time.monotonic() - start_time)
    has_passed = max(durations) < MAX_DURATION_SECONDS and statuses == {0}
    return has_passed, f"the slowest of {len(durations)} posts took {max(durations):.1f} s; {statuses=}"


run_case(run_scenario, f"each post of another client commits within {MAX_DURATION_SECONDS} s")
