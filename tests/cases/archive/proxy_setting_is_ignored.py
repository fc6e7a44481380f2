"""A node must reach its S3 store through the proxy in `AWS_PROXY_URL`. Both run on loopback.

With --control the variable is not set, and the proxy must see nothing.
"""

import contextlib
import http.client
import http.server
import os
import threading
import urllib.parse

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    allocate_port,
    create_organization,
    create_realm,
    find_files_with,
    run_case,
    run_cli,
    start_minio,
    wait_until,
)

MARKER = "PROXIED-BODY"


def start_forward_proxy(store_port, request_bodies):
    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            request_bodies.append(self.rfile.read(int(self.headers.get("content-length", 0))))
            path = urllib.parse.urlsplit(self.path)._replace(scheme="", netloc="").geturl()
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", store_port, timeout=30)) as connection:
                connection.request(self.command, path, request_bodies[-1], dict(self.headers))
                response = connection.getresponse()
                self.send_response_only(response.status)
                for name, value in response.getheaders():
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(response.read())

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

    server = http.server.HTTPServer(("127.0.0.1", allocate_port()), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def run_scenario():
    store_port, request_bodies = start_minio(), []
    proxy_url = start_forward_proxy(store_port, request_bodies)
    tables = (
        '[storage]\nmin_local_history = "1s"\n[archive]\ninterval = "1s"\nurl = "s3://bucket"\n'
        f'endpoint = "http://127.0.0.1:{store_port}"\naccess_key_id = "test-user"\n'
        f'secret_access_key_file = "{WORK_DIRECTORY}/archive.secret"\n'
    )
    if not IS_CONTROL:
        os.environ["AWS_PROXY_URL"] = proxy_url
    create_organization("alpha", tables=tables)
    run_cli("post", create_realm("project", "alpha"), MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with("minio/bucket", MARKER), 30, "the post is archived")
    is_proxied = any(MARKER.encode() in body for body in request_bodies)
    return is_proxied != IS_CONTROL, f"the proxy saw {len(request_bodies)} requests; the post's upload: {is_proxied}"


run_case(run_scenario, "the upload passes the proxy")
