"""A realm that was lost whole starts again without a generation when its signed genesis is submitted again.

An HTTP proxy records the request of `realm create`, and sends the same bytes after the recovery, as a client that repeats an
`unknown` write does. `--control` takes the backup after the realm's creation.
"""

import contextlib
import http.client
import http.server
import threading

from harness import (
    IS_CONTROL,
    allocate_port,
    create_organization,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
)

batch_bodies = []


def start_recording_proxy(node):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            batch_bodies.extend([body] * (self.path == "/v1/batch"))
            headers = {name: self.headers[name] for name in ("authorization", "content-type") if name in self.headers}
            status, content = send_request(node, self.command, self.path, body or None, headers)
            self.send_response(status)
            self.send_header("content-length", len(content))
            self.end_headers()
            self.wfile.write(content)

        do_POST = do_GET

        def log_message(self, *arguments):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", allocate_port()), Handler)
    server.handle_error = lambda *arguments: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def send_request(node, method, path, body, headers):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.client_port, timeout=30)) as connection:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.read()


def run_scenario():
    (node,) = create_organization("alpha")
    if not IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")
    realm = run_json("realm", "create", "project", "--endpoint", start_recording_proxy(node))["realm"]
    if IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")
    lost_version = run_cli("record", "put", realm, "key", "lost", "--expect", "absent").stdout.split()[-1]
    lost_cursor = run_cli("post", realm, "lost").stdout.split()[-1]

    restore_backup(node, "alpha.backup")
    recover_station(node, "alpha")
    send_request(node, "POST", "/v1/batch", batch_bodies[0], {})
    put = run_cli("record", "put", realm, "key", "confirmed value", "--expect", "absent", check=False)
    if put.returncode == 4:
        return True, "the repeated genesis was refused"
    assert put.returncode == 0, put.stderr
    for index in range(3):
        run_cli("post", realm, f"new-{index}")
    page = run_cli("events", realm, "--after", lost_cursor, check=False)
    stale_put = run_cli("record", "put", realm, "key", "stale", "--expect", lost_version, check=False)
    value = run_cli("record", "get", realm, "key").stdout
    return page.returncode != 0 and stale_put.returncode != 0, (
        f"events --after {lost_cursor} exited with status {page.returncode} and listed {page.stdout.count('new-')} of 3 new messages; "
        f"put --expect {lost_version} exited with status {stale_put.returncode}, and the record is {value!r}"
    )


run_case(run_scenario, "the repeated genesis is refused, or the lost cursor and the lost record version fail")
