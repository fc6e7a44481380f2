"""A proxy keeps a POST of the console, and delivers it after the browser's repetition has been refused."""

import contextlib
import json
import os
import re
import socket
import socketserver
import threading

from harness import IS_CONTROL, Organization, allocate_port, run_cli, start_process, wait_until
from harness.scenarios.reports_support import AccessServer, Provider, build_claims, send_request

BROWSER_OPTIONS = ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"]
BROWSER_OPTIONS += ["--disable-gpu", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
PRESS_BUTTON = "[...document.querySelectorAll('button')].find((it) => it.textContent.trim() === '{}').click();"


def start_proxy(upstream_port, event_requests):
    """Return the URL of a proxy that appends each POST of an event to `event_requests`."""

    def copy_responses(upstream, client):
        with contextlib.suppress(OSError):
            while chunk := upstream.recv(65536):
                client.sendall(chunk)
            client.shutdown(socket.SHUT_RDWR)

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            upstream = socket.create_connection(("127.0.0.1", upstream_port))
            threading.Thread(target=copy_responses, args=(upstream, self.request), daemon=True).start()
            while request := self.rfile.readline():
                while not request.endswith(b"\r\n\r\n") and (line := self.rfile.readline()):
                    request += line
                length = re.search(rb"(?i)content-length: (\d+)", request)
                request += self.rfile.read(int(length[1]) if length else 0)
                if request.startswith(b"POST /v1/events"):
                    event_requests.append(request)
                    if len(event_requests) == 1 and not IS_CONTROL:
                        return
                upstream.sendall(request)

    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    proxy.daemon_threads, proxy.handle_error = True, lambda *_: None
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{proxy.server_address[1]}"


def open_page(url):
    """Return a function that runs a script in the page, and returns its result or None if it throws."""
    port = allocate_port()
    start_process(["chromedriver", f"--port={port}"], "chromedriver.log", env=os.environ | {"HOME": os.getcwd()})

    def call_driver(path, **fields):
        with contextlib.suppress(OSError):
            response = send_request("POST", f"http://127.0.0.1:{port}{path}", json.dumps(fields))
            return response.parse_json()["value"] if response.status == 200 else None

    capabilities = {"alwaysMatch": {"goog:chromeOptions": {"args": BROWSER_OPTIONS}}}
    session = wait_until(lambda: call_driver("/session", capabilities=capabilities), 90, "the browser")["sessionId"]
    call_driver(f"/session/{session}/url", url=url)
    return lambda script: call_driver(f"/session/{session}/execute/sync", script=script, args=[])


def repeat_creation(create_notes):
    """Return whether the page's report agrees with the record, and a description of both.

    `create_notes()` gives the person of the current context the realm `notes`.
    """
    provider, event_requests = Provider(), []
    provider.claims = build_claims("dana")
    server = AccessServer(Organization("alpha"))
    server.url = start_proxy(server.port, event_requests)
    server.start_server(provider.build_table())
    server.log_in()
    create_notes()
    run_cli("record", "put", "notes", "note", "other")
    run_script = open_page(f"{server.url}/sign-in")
    for script in (
        PRESS_BUTTON.format("notes"),
        "document.querySelector('#show-records').click();",
        "document.querySelector('#record-key').value = 'note'; document.querySelector('#record-value').value = 'mine';"
        + PRESS_BUTTON.format("Create in notes"),
    ):
        wait_until(lambda: run_script(f"{script} return true;"), 30, script)
    is_refused = lambda: "Not saved" in run_script("return document.querySelector('#result').textContent")
    # A third request shows that the page has not taken the refusal for final.
    wait_until(lambda: is_refused() or len(event_requests) > 2, 60, "the page judges the refusal")
    was_refused = is_refused()
    run_cli("record", "delete", "notes", "note", "--expect", "any")
    if not IS_CONTROL:
        with socket.create_connection(("127.0.0.1", server.port)) as connection:
            connection.sendall(event_requests[0])
            connection.recv(65536)
    value = run_cli("record", "get", "notes", "note", check=False).stdout
    return not (was_refused and value == "mine"), f"{was_refused=}, and the record then has {value!r}"
