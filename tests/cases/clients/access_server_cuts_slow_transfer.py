"""The access server must forward a console's request and response that each take over 6 s without a pause.

A relay passes 100 kB/s between the access server and the node. In the control it has no limit.
"""

import http.client
import json
import re
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

from harness import IS_CONTROL, Organization, create_realm, post_message, run_case, run_cli, wait_until
from harness.scenarios.console_over_tls import create_tls_access_server, start_with_endpoint
from harness.scenarios.reports_support import send_request
from harness.tcp_relay import TcpRelay

CONTENT = "x" * 1_000_000
TRANSFER_TIMEOUT_SECONDS = 90


def run_scenario():
    alpha = Organization("alpha")
    realm = create_realm("project", "alpha")
    post_message(realm, CONTENT)
    token = unquote(re.search(r"token=([^&\s]+)", run_cli("console", "-c", "alpha").stdout)[1])
    server = create_tls_access_server(alpha)
    relay = TcpRelay(alpha.nodes[0].client_port, None if IS_CONTROL else 100_000)
    browser = start_with_endpoint(server, f"https://127.0.0.1:{relay.port}")
    cookie = "; ".join(f"{name}={value}" for name, value in browser.cookies.items())
    headers = {"cookie": cookie, "origin": server.url, "content-type": "application/json"}

    def is_page_received():
        url = f"{server.url}/v1/realms/{realm}/events"
        try:
            return CONTENT in send_request("GET", url, None, headers | {"authorization": f"Bearer {token}"}).text
        except (OSError, http.client.HTTPException):
            return False

    def is_upload_answered():
        # The node refuses this body only after it has received all of it.
        response = send_request("POST", f"{server.url}/v1/events", json.dumps({"event": CONTENT}), headers)
        return response.status == 400 and "code" in response.parse_json()

    with ThreadPoolExecutor() as executor:
        results = list(executor.map(wait_until, [is_page_received, is_upload_answered], [TRANSFER_TIMEOUT_SECONDS] * 2))
    return all(results), f"page received: {results[0]}; upload answered: {results[1]}"


run_case(run_scenario, "the page arrives, and the node answers the upload")
