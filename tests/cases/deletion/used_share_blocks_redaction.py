"""A member whose node has used up a station's disk share must still be able to redact their message and to leave.

Promise: AUTH-8, AUTH-10, AUTH-15. The station and the member's own station are healthy, and another realm has used the
share. The member's node answers every read of a realm that has missed a commit with `replica_behind`, including that of
the head, which a client needs to sign any event. The control gives the member no budget.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def run_scenario():
    create_organization("alpha")
    create_organization("beta", tables="" if IS_CONTROL else '[storage]\ndisk_budget = "32 MiB"\n')
    realm, busy_realm = (create_realm(name, "alpha", "beta") for name in ("project", "busy"))
    event_id = run_json("post", realm, "posted by mistake", "-c", "beta")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "the member serves the post")
    post_filler(busy_realm, "alpha", 40 << 20)
    time.sleep(10)
    run_cli("post", realm, "a later post", "-c", "alpha")
    time.sleep(3)
    options = ["-c", "beta", "--retry-timeout", "10s"]
    redaction = run_cli("message", "redact", realm, event_id, *options, check=False)
    departure = run_cli("member", "leave", busy_realm, *options, check=False)
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "redacted" and departure.returncode == 0, (
        f"the post is {body_status} at its station; `message redact` exits with {redaction.returncode}, "
        f"and `member leave` with {departure.returncode}: {departure.stderr.strip()}"
    )


run_case(run_scenario, "the post is redacted, and the member leaves the busy realm")
