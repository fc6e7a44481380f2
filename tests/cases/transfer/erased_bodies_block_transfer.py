"""A transfer refuses a small realm for the size of bodies that no longer exist.

A record is written 48 times with 1 MB, and `record erase` redacts all these values. The new station has a budget of 32 MiB,
and has dropped those commits. With `--retention` they are messages that expired before the new station joined.
`--control` writes 4 MB.
"""

import sys
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    invite_person,
    log_progress,
    post_filler,
    read_body_status,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

USES_RETENTION = "--retention" in sys.argv
MEGABYTE_COUNT = 4 if IS_CONTROL else 48
FORMER_TABLE = '[storage]\nmessage_retention = "3s"\ncheckpoint_interval_seconds = 1\n' if USES_RETENTION else ""
TARGET_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'


def run_scenario():
    create_organization("alpha", tables=FORMER_TABLE)
    (target,) = create_organization("beta", tables=TARGET_TABLE)
    if USES_RETENTION:
        realm = create_realm("project", "alpha")
        post_filler(realm, "alpha", MEGABYTE_COUNT << 20)
        post_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
        wait_until(lambda: read_body_status(realm, post_id, "alpha") == "gone", 100, "expiry of the last post")
        invite_person("beta", "project", "alpha")
    else:
        realm = create_realm("project", "alpha", "beta")
        Path("value.txt").write_text("v" * 1_000_000)
        for _ in range(MEGABYTE_COUNT):
            run_cli("record", "put", realm, "document", "--file", "value.txt", "-c", "alpha")
        run_cli("record", "put", realm, "document", "current", "-c", "alpha")
        post_id = run_json("post", realm, "before the erasure", "-c", "alpha")["event_id"]
        wait_until(lambda: read_body_status(realm, post_id, "beta") == "available", 60, "beta serves the post")
        log_progress(run_cli("record", "erase", realm, "document", "-c", "alpha").stdout)
        time.sleep(15)
    retry_cli("post", realm, "before the transfer", "-c", "beta")
    acceptance = target.run_command("station", "accept-transfer", realm, "--output", "acceptance.json", check=False)
    if acceptance.returncode:
        return False, f"accept-transfer: {summarize_result(acceptance)}"
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    post = run_cli("post", realm, "after the transfer", "-c", "alpha", "--retry-timeout", "50s", check=False)
    return post.returncode == 0, f"the post after the transfer: {summarize_result(post)}"


run_case(run_scenario, "a realm with under 1 MB of remaining data is transferred, and takes a post")
