"""One account cannot create any number of sessions without a key, since ending each uses a full station's disk reserve.

Promise: CORE-11, and access.md: 100 such sign-ins per hour. In the control an earlier session gets a key, and does not
count.
"""

from harness import IS_CONTROL, Organization, run_case, run_json
from harness.scenarios.access_support import post_console_json
from harness.scenarios.reports_support import Browser, start_mcp_server

MAX_KEYLESS_SESSIONS = 100


def run_scenario():
    server, circle = start_mcp_server(Organization("alpha"))
    client_id = server.register_client().parse_json()["client_id"]
    sign_in = lambda browser: bool(server.authorize_client(client_id, circle, browser)[1])
    if IS_CONTROL:
        browser, key = Browser(), run_json("key", "generate", "console.json")["public_key"]
        assert sign_in(browser)
        assert post_console_json(browser, server, "/access/keys", public_key=key).status == 200
    attempt_count = MAX_KEYLESS_SESSIONS + (0 if IS_CONTROL else 5)
    session_count = sum(sign_in(Browser()) for _ in range(attempt_count))
    return session_count == MAX_KEYLESS_SESSIONS, f"{session_count} of {attempt_count} sign-ins succeeded"


run_case(run_scenario, f"{MAX_KEYLESS_SESSIONS} sign-ins without a key succeed")
