"""A webhook that is slow, but never fails, must not get a text in a request that starts long after its redaction.

Promise: AUTH-10. `forward` reads its stream's buffers again only after a failed attempt. In the control the receiver
answers its first request with status 503.
"""

import http.server
import json
import threading
import time

from harness import (
    IS_CONTROL,
    allocate_port,
    build_cli_command,
    create_organization,
    create_realm,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)
from harness.scenarios.reports_support import write_webhook_secret

TEXT = "a password"
RESPONSE_DELAY_SECONDS = 3


def run_scenario():
    create_organization("alpha")
    realm, port = create_realm("project", "alpha"), allocate_port()
    requests, is_redacted = [], threading.Event()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            requests.append((time.monotonic(), self.rfile.read(int(self.headers["content-length"])).decode()))
            is_redacted.wait()
            time.sleep(RESPONSE_DELAY_SECONDS)
            self.send_response(503 if IS_CONTROL and len(requests) == 1 else 204)
            self.end_headers()

        def log_message(self, *_):
            pass

    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
    for index in range(3):
        run_cli("post", realm, f"post {index}")
    event_id = run_json("post", realm, TEXT)["event_id"]
    write_webhook_secret("secret")
    options = ["--url", f"http://127.0.0.1:{port}", "--cursor-file", "cursors.json", "--secret-file", "secret"]
    start_process(build_cli_command("forward", *options, "--from-start", "--batch-size", 1), "forward.log")
    wait_until(lambda: requests, 30, "the first request")
    run_cli("message", "redact", realm, event_id)
    redaction_time = time.monotonic()
    is_redacted.set()

    def find_delivery():
        return next((item for item in list(requests) if json.loads(item[1])["events"][0]["event_id"] == event_id), None)

    request_time, body = wait_until(find_delivery, 60, "the post's delivery")
    return TEXT not in body, (
        f"the request starts {request_time - redaction_time:.0f} s after the redaction, and has the text: {TEXT in body}"
    )


run_case(run_scenario, "the webhook receives no redacted text")
