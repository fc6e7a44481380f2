"""HTTP proxies between a client and a node, which drop, delay or hold requests."""

import contextlib
import http.client
import http.server
import threading

from harness.ports import allocate_port


class FaultProxy:
    """An HTTP/1.1 reverse proxy that never changes a request or response. It does not support streams.

    `select_fault(path, body)` returns None to forward, "drop_response" to forward the request and close the
    connection, or "delay_request" to close the connection and keep the request for `deliver_delayed_requests`.
    """

    def __init__(self, node, select_fault=lambda path, body: None):
        self.node, self.select_fault, self.delayed_requests = node, select_fault, []
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                headers = {
                    name: self.headers[name] for name in ("authorization", "content-type") if name in self.headers
                }
                request, fault = (self.command, self.path, body or None, headers), proxy.select_fault(self.path, body)
                if fault == "delay_request":
                    proxy.delayed_requests.append(request)
                else:
                    status, content = proxy.forward_request(*request)
                if fault:
                    self.close_connection = True
                    return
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
        self.url = f"http://127.0.0.1:{server.server_port}"

    def forward_request(self, method, path, body, headers):
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", self.node.client_port, timeout=30)
        ) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()

    def deliver_delayed_requests(self):
        while self.delayed_requests:
            self.forward_request(*self.delayed_requests.pop(0))


class DelayingProxy(FaultProxy):
    """Holds each response to a batch while `may_respond` is clear."""

    may_respond = threading.Event()

    def forward_request(self, method, path, body, headers):
        response = super().forward_request(method, path, body, headers)
        if path == "/v1/batch":
            self.may_respond.wait()
        return response


def fail_first_batch(fault):
    """Return a `select_fault` function that applies `fault` to the first POST /v1/batch only."""
    faults = [fault]
    return lambda path, body: faults.pop() if path == "/v1/batch" and faults else None
