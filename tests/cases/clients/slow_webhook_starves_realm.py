"""`forward` must deliver the events of other realms while one realm has a backlog.

Promise: HOOK-1. After each delivery of 1 s or more `forward` subscribes again, and the realm with the lowest id opens
first and fills the next batch. While that realm keeps the webhook busy, the others get nothing. In the control the
webhook answers after 0.3 s.
"""

import collections
import json
import time

from harness import (
    IS_CONTROL,
    build_cli_command,
    create_organization,
    create_realm,
    post_lines,
    run_case,
    start_process,
    wait_until,
)
from harness.scenarios.reports_support import start_http_server, write_webhook_secret

REALM_COUNT = 5
BUSY_POST_COUNT = 4000
QUIET_POST_COUNT = 120
REQUEST_COUNT = 20
RESPONSE_DELAY_SECONDS = 0.3 if IS_CONTROL else 1.05


def run_scenario():
    create_organization("alpha")
    realms = sorted(create_realm(f"realm-{index}", "alpha") for index in range(REALM_COUNT))
    requests = []

    def handle_request(_, body):
        requests.append([realms.index(event["realm"]) for event in json.loads(body)["events"]])
        time.sleep(RESPONSE_DELAY_SECONDS)
        return 200, {}, {}

    for realm in realms:
        post_count = BUSY_POST_COUNT if realm == realms[0] else QUIET_POST_COUNT
        post_lines(realm, "alpha", [f"post {index}" for index in range(post_count)])
    write_webhook_secret("secret")
    options = ["--cursor-file", "cursors.json", "--secret-file", "secret", "--from-start"]
    start_process(build_cli_command("forward", "--url", start_http_server(handle_request), *options), "forward.log")
    wait_until(lambda: len(requests) >= REQUEST_COUNT, 60, f"{REQUEST_COUNT} requests")
    counts = collections.Counter(index for request in requests[:REQUEST_COUNT] for index in request)
    event_counts = [counts[index] for index in range(REALM_COUNT)]
    return min(event_counts) >= QUIET_POST_COUNT, f"the event counts per realm are {event_counts}"


run_case(run_scenario, f"the first {REQUEST_COUNT} requests have all events of the quiet realms")
