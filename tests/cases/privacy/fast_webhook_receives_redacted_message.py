"""A webhook that answers within 1 s must not get a text in a request that starts long after its redaction.

Promise: AUTH-10. `forward` reads its stream's buffers again only after a single delivery of 1 s or more, so with faster
deliveries they can have any age. A stall of the machine has the same effect, so the case makes several attempts. In the
control one delivery after the redaction takes 1.5 s.
"""

import json
import queue
import time

from harness import (
    IS_CONTROL,
    build_cli_command,
    create_organization,
    create_realm,
    post_lines,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)
from harness.scenarios.reports_support import start_http_server, write_webhook_secret

TEXT = "a password"
RESPONSE_DELAY_SECONDS = 0.2
BACKLOG_BATCH_COUNT = 60
MAX_DELAY_SECONDS = 3
ATTEMPT_COUNT = 3


def measure_exposure_seconds(realm, index):
    """Return how long after its redaction a request with the text starts, or 0 if none has it."""
    requests, extra_delays = [], queue.SimpleQueue()

    def handle_request(_, body):
        requests.append((time.monotonic(), json.loads(body)["events"]))
        time.sleep(RESPONSE_DELAY_SECONDS if extra_delays.empty() else extra_delays.get())
        return 200, {}, {}

    def find_delivery():
        deliveries = ((start, event) for start, events in list(requests) for event in events)
        return next((item for item in deliveries if item[1]["event_id"] == event_id), None)

    options = ["--cursor-file", f"cursors-{index}.json", "--secret-file", "secret", "--batch-size", 2]
    command = build_cli_command("forward", "--url", start_http_server(handle_request), *options, "--from-start")
    event_id = run_json("post", realm, TEXT)["event_id"]
    process = start_process(command, f"forward-{index}.log")
    wait_until(lambda: len(requests) >= 3, 30, "the third request")
    run_cli("message", "redact", realm, event_id)
    redaction_time = time.monotonic()
    if IS_CONTROL:
        extra_delays.put(1.5)
    request_time, event = wait_until(find_delivery, 90, "the post's delivery")
    process.kill()
    return request_time - redaction_time if TEXT in json.dumps(event) else 0


def run_scenario():
    create_organization("alpha")
    realm = create_realm("project", "alpha")
    post_lines(realm, "alpha", [f"post {index}" for index in range(2 * BACKLOG_BATCH_COUNT)])
    write_webhook_secret("secret")
    for index in range(ATTEMPT_COUNT):
        seconds = measure_exposure_seconds(realm, index)
        if seconds > MAX_DELAY_SECONDS:
            return False, f"a request with the text starts {seconds:.0f} s after its redaction"
    return True, "no late request has the text"


run_case(run_scenario, "the webhook receives no redacted text")
