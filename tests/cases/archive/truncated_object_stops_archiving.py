"""One redaction of a post in a truncated archive object stops the archiving of its realm, and then all writes of the station.

With --control the object has the same length and a flipped byte, which the station tolerates as documented.
"""

import json
import os
import re
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    enable_archive,
    find_files_with,
    post_message,
    run_case,
    run_cli,
    wait_for_manifest,
    wait_until,
)

EXPECTED = (
    "archiving goes on beside the damaged object, and 120 posts of 500 KB commit, and so does a post to another realm"
)
POST_COUNT = 120


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    archive_directory = enable_archive([node], "32 MiB")
    run_cli("realm", "create", "project", "-c", "alpha")
    run_cli("realm", "create", "other", "-c", "alpha")
    event_id = json.loads(post_message("project", "post-to-redact").stdout)["event_id"]
    wait_for_manifest("post-to-redact", 60)
    post_message("other", "later-post")
    wait_until(lambda: find_files_with(archive_directory, "later-post"), 60, "a later volume exists")
    time.sleep(2)

    (path,) = [path for path in archive_directory.rglob("*.messages") if b"post-to-redact" in path.read_bytes()]
    path.write_bytes(path.read_bytes().replace(b"post-to-redact", b"Post-to-redact") if IS_CONTROL else b"")
    run_cli("message", "redact", "project", event_id, "-c", "alpha")
    time.sleep(3)

    committed_count, last_error = 0, ""
    for _ in range(POST_COUNT):
        result = run_cli(
            "post",
            "project",
            "--file",
            "-",
            "--retry-timeout",
            "15s",
            "-c",
            "alpha",
            input=os.urandom(250_000).hex(),
            check=False,
        )
        if result.returncode:
            last_error = result.stderr.strip()[:160]
            break
        committed_count += 1
    other_post = run_cli("post", "other", "last-post", "--retry-timeout", "10s", "-c", "alpha", check=False)
    warnings = re.findall(r"archiving failed.*", Path(f"{node.directory}.log").read_text())
    actual = (
        f"{committed_count} posts committed; last error: {last_error!r}; the post to another realm has exit status "
        f"{other_post.returncode}; log: {[line[:260] for line in warnings[-1:]]}"
    )
    return committed_count == POST_COUNT and other_post.returncode == 0, actual


run_case(run_scenario, EXPECTED)
