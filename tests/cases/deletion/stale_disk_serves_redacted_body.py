"""A node with a stale disk serves a closed realm's redacted message again.

A follower of beta serves a message of a closed realm as `redacted`. Its data directory is then replaced by a copy from before
the redaction. It recovers, passes the gate for reads because the head is unchanged, and serves the text.
All settings are defaults. `--control` leaves the realm open, so that the redaction is a commit.
"""

import json
import shutil
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_pending_realm,
    run_cli,
    run_comparison_case,
    run_json,
    wait_until,
)

ATTEMPT_COUNT = 4


def get_body_status(node, realm, post_id):
    result = run_cli(
        "events",
        realm,
        "--id",
        post_id,
        "--json",
        "-c",
        "beta",
        "--endpoint",
        node.url,
        "--retry-timeout",
        "1s",
        check=False,
    )
    return None if result.returncode else json.loads(result.stdout)["event"]["body_status"]


def check_stale_disk():
    create_organization("alpha", worker_threads=None)
    node = create_organization("beta", 3, worker_threads=None)[2]
    realm, _ = create_pending_realm()
    post_id = run_json("post", realm, "confidential", "-c", "alpha")["event_id"]
    if not IS_CONTROL:
        run_cli("realm", "close", realm, "-c", "alpha")
    time.sleep(2)
    wait_until(
        lambda: get_body_status(node, realm, post_id) == "available",
        30,
        "the node serves the post",
        interval_seconds=0.1,
    )
    node.stop_server()
    shutil.copytree(node.directory / "data", "stale-data")
    node.start_server()
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    statuses = set()
    for _ in range(ATTEMPT_COUNT):
        wait_until(
            lambda: get_body_status(node, realm, post_id) == "redacted",
            30,
            "the node serves the redaction",
            interval_seconds=0.1,
        )
        node.wait_until_ready()
        node.stop_server()
        shutil.rmtree(node.directory / "data")
        shutil.copytree("stale-data", node.directory / "data")
        node.start_server()
        statuses.add(wait_until(lambda: get_body_status(node, realm, post_id), 60, "the node answers", 0))
    return ["redacted"], sorted(statuses)


run_comparison_case(check_stale_disk)
