"""The console must show a realm whose newest messages are large, also if they take over 8 s to arrive.

A relay passes 2 Mbit/s to the browser without a pause. In the control it has no limit.
"""

import json
import os
import re
from contextlib import suppress

from harness import (
    IS_CONTROL,
    allocate_port,
    create_organization,
    create_realm,
    post_message,
    run_case,
    run_cli,
    start_process,
    wait_until,
)
from harness.scenarios.reports_support import send_request
from harness.tcp_relay import TcpRelay

BROWSER_OPTIONS = ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"]
BROWSER_OPTIONS += ["--disable-gpu", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
LOAD_TIMEOUT_SECONDS = 120


def open_page(url):
    """Return a function that returns the text of the page's timeline."""
    port = allocate_port()
    start_process(["chromedriver", f"--port={port}"], "chromedriver.log", env=os.environ | {"HOME": os.getcwd()})

    def call_driver(path, **fields):
        with suppress(OSError):
            response = send_request("POST", f"http://127.0.0.1:{port}{path}", json.dumps(fields))
            return response.parse_json()["value"] if response.status == 200 else None

    capabilities = {"alwaysMatch": {"goog:chromeOptions": {"args": BROWSER_OPTIONS}}}
    session = wait_until(lambda: call_driver("/session", capabilities=capabilities), 90, "the browser")["sessionId"]
    call_driver(f"/session/{session}/url", url=url)
    script = "return document.querySelector('#timeline').textContent"
    return lambda: call_driver(f"/session/{session}/execute/sync", script=script, args=[]) or ""


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    for content in ["x" * 1_000_000] * 3 + ["the newest message"]:
        post_message(realm, content)
    relay = TcpRelay(node.client_port, None if IS_CONTROL else 250_000)
    link = re.search(r"http\S+", run_cli("console", "-c", "alpha").stdout)[0]
    read_timeline = open_page(link.replace(f":{node.client_port}", f":{relay.port}"))
    has_loaded = wait_until(lambda: "the newest message" in read_timeline(), LOAD_TIMEOUT_SECONDS)
    return has_loaded, f"the timeline shows {read_timeline()[:100]!r}"


run_case(run_scenario, f"the timeline shows the newest message within {LOAD_TIMEOUT_SECONDS} s")
