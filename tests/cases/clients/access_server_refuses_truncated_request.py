"""The access server must not answer the final status 400 to a valid OAuth or SCIM request whose upload ends early.

The client closes its direction of the connection before the body's last byte. The control sends the whole body.
"""

import contextlib
import http.client
import json
import socket

from harness import IS_CONTROL, Organization, run_case
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import REDIRECT_URI, SCIM_TOKEN, USER_SCHEMA

REQUESTS = {
    "/register": {"client_name": "Host", "redirect_uris": [REDIRECT_URI]},
    "/scim/v2/Users": {"schemas": [USER_SCHEMA], "userName": USER_NAME, "externalId": "dana", "active": True},
}


def post_json(server, path, value):
    """Return the response's status, or None if the server closes the connection without one."""
    body = json.dumps(value).encode()
    headers = {"authorization": f"Bearer {SCIM_TOKEN}", "content-type": "application/json", "content-length": len(body)}
    connection = http.client.HTTPConnection("127.0.0.1", server.port, timeout=70)
    with contextlib.closing(connection), contextlib.suppress(ConnectionError):
        connection.request("POST", path, body if IS_CONTROL else body[:-1], headers)
        if not IS_CONTROL:
            connection.sock.shutdown(socket.SHUT_WR)
        return connection.getresponse().status


def run_scenario():
    server, _ = start_scim_server(Organization("alpha"), "[mcp]\n")
    statuses = {path: post_json(server, path, value) for path, value in REQUESTS.items()}
    allowed_statuses = {201} if IS_CONTROL else {None, 408, 503}
    return set(statuses.values()) <= allowed_statuses, statuses


run_case(run_scenario, "a whole request succeeds, and a truncated one gets 408, 503 or no response")
