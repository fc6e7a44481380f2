"""While `forward` cannot read one realm's bodies again, it delivers the other realms, and later that one.

Promise: HOOK-1. Trigger: while the receiver refuses a partner's post, the node drops it, and the partner's station is
then killed. In the control the station keeps running.
"""

import http.server
import json
import threading

from harness import (
    IS_CONTROL,
    Organization,
    build_cli_command,
    create_realm,
    find_files_with,
    post_filler,
    post_lines,
    run_comparison_case,
    start_process,
    wait_until,
)
from harness.scenarios.reports_support import write_webhook_secret

TEXT = "DROPPED-POST"


def run_scenario():
    (station,) = Organization("alpha").nodes
    (member,) = Organization("beta", tables='[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "1s"\n').nodes
    realm, _ = create_realm("project", "alpha", "beta"), create_realm("own", "beta")
    texts, has_refused, may_answer = [], threading.Event(), threading.Event()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            events = json.loads(self.rfile.read(int(self.headers["content-length"])))["events"]
            batch = [(event.get("content") or {}).get("text") for event in events]
            is_refused = TEXT in batch and not may_answer.is_set()
            if is_refused:
                has_refused.set()
                may_answer.wait()
            else:
                texts.extend(batch)
            self.send_response(503 if is_refused else 204)
            self.end_headers()

        def log_message(self, *_):
            pass

    receiver = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    write_webhook_secret("secret")
    options = ["--url", f"http://127.0.0.1:{receiver.server_port}", "--cursor-file", "cursors.json"]
    options += ["--secret-file", "secret", "--from-start", "--retry-timeout", "5s", "-c", "beta"]
    start_process(build_cli_command("forward", *options), "forward.log")
    post_lines("project", "alpha", [TEXT])
    wait_until(has_refused.is_set, 60, "the receiver has the post")
    wait_until(lambda: find_files_with(member.data_directory, TEXT), 70, "beta stores the post")

    def drop_history():
        post_filler(realm, "alpha", 1 << 20)
        return not find_files_with(member.data_directory, TEXT)

    wait_until(drop_history, 120, "beta drops the post")
    if not IS_CONTROL:
        station.kill_server()
    may_answer.set()
    post_lines("own", "beta", ["own post"])
    has_own_post = bool(wait_until(lambda: "own post" in texts, 90))
    if not IS_CONTROL:
        station.start_server()
    wait_until(lambda: TEXT in texts, 120)
    return (True, 1), (has_own_post, texts.count(TEXT))


run_comparison_case(run_scenario)
