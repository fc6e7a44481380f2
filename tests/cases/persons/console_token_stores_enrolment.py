"""The token of an administrator's console link stores an enrolment offer.

Promise: WEB-1 (the console is read-only). The control only reads with the tokens.
"""

import contextlib
import http.client
import json
import subprocess
import time

from harness import BINARY, IS_CONTROL, create_organization, run_case, run_cli, start_process, wait_until

EXPECTED = "the link's first and renewed tokens read, and each POST gives 403"


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)

    def send_request(path, token, body=None):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.client_port, timeout=30)) as connection:
            method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, path, content, {"authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, json.load(response)

    run_cli("grant", "issue", "second", "--root-key", "alpha-keys/root.key", "--lifetime", "1h", "-o", "second.json")
    command = [BINARY, "--json", "console", "--follow", "--credential", "second.json"]
    link = json.loads(start_process(command, "console.log", stdout=subprocess.PIPE).stdout.readline())
    secret = {"secret": link["url"].split("&secret=")[1]}
    fetch_token = lambda: send_request("/v1/console/latest-token", link["token"], secret)[1]["token"]
    requests = [("/v1/chain", None, 200)]
    if not IS_CONTROL:
        offer = {"id": "11" * 32, "expires_at": int(time.time() + 60) * 1000}
        requests += [("/v1/enrolments", [offer], 403), ("/v1/enrolments/approvals", [], 403)]
    tokens = [link["token"], wait_until(fetch_token, 30, "a renewed token", interval_seconds=0.1)]
    statuses = [send_request(path, token, body)[0] for token in tokens for path, body, _ in requests]
    return statuses == [status for *_, status in requests] * 2, f"HTTP statuses: {statuses}"


run_case(run_scenario, EXPECTED)
