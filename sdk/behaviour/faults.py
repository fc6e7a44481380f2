"""An HTTP proxy that loses, delays or refuses chosen requests."""

import json
import struct
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from stale_reads import StaleResponses

FORBIDDEN_PROBLEM = {
    "type": "urn:realmlog:error:forbidden",
    "title": "forbidden",
    "status": 403,
    "detail": "the proxy refused the request",
    "code": "forbidden",
    "retryable": False,
}

MALFORMED_PROBLEM = FORBIDDEN_PROBLEM | {"status": 400, "code": "malformed"}
OVERLOADED_PROBLEM = FORBIDDEN_PROBLEM | {"status": 429, "code": "overloaded", "retryable": True}
UNAVAILABLE_PROBLEM = OVERLOADED_PROBLEM | {"status": 503, "code": "authority_unavailable"}
OVERLOADED_STREAM = (
    f"event: heartbeat\ndata: {{}}\n\nevent: close\ndata: {json.dumps(OVERLOADED_PROBLEM)}\n\n"
)

OVERTAKEN_MESSAGE = (
    b"an earlier attempt committed a later event of this request, and did not commit this one"
)
# The code of an overtaken event, and the one that a node of 0.3.0 sends.
OVERTAKEN_CODES = {"overtake": 207, "overtake_as_conflict": 98}

INDEXING_SECONDS = 0.1

# Per path, the faults of the next requests. A function runs before its request is forwarded.
FaultQueues = dict[str, deque[str | Callable[[], None]]]


@contextmanager
def run_fault_proxy(
    upstream_url: str,
    faults: FaultQueues,
    stale_responses: StaleResponses | None = None,
    hold_response: Callable[[], object] = lambda: None,
) -> Iterator[str]:
    """Yield the proxy's URL. The fault `hold_response` stalls it until that function returns."""
    delayed_requests: deque[tuple[str, str, bytes, dict[str, str]]] = deque()
    stall_lock = threading.Lock()

    @contextmanager
    def send_upstream(
        method: str, path: str, body: bytes, headers: dict[str, str]
    ) -> Iterator[HTTPResponse]:
        with closing(HTTPConnection(upstream_url.removeprefix("http://"))) as upstream:
            upstream.request(method, path, body, headers)
            yield upstream.getresponse()

    def deliver_request(request: tuple[str, str, bytes, dict[str, str]]) -> None:
        with send_upstream(*request) as response:
            response.read()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        is_partitioned = False

        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            with stall_lock:
                queue = faults.get(self.path) or faults.get(self.path.partition("?")[0])
                fault = queue.popleft() if queue else None
            if callable(fault):
                fault()
            self.close_connection = fault in ("drop_request", "drop_response", "delay_request")
            names = ("authorization", "content-type")
            headers = {name: self.headers[name] for name in names if name in self.headers}
            request = (self.command, self.path, body, headers)
            self.is_partitioned |= fault == "partition"
            if self.is_partitioned:
                self.send_body(503, json.dumps(UNAVAILABLE_PROBLEM).encode())
            elif fault == "forbid":
                self.send_body(403, json.dumps(FORBIDDEN_PROBLEM).encode())
            elif fault == "reject_malformed":
                self.send_body(400, json.dumps(MALFORMED_PROBLEM).encode())
            elif fault in OVERTAKEN_CODES:
                header = struct.pack("<BBI", 1, OVERTAKEN_CODES[fault], len(OVERTAKEN_MESSAGE))
                (event_count,) = struct.unpack_from("<I", body)
                self.send_body(200, body[:4] + (header + OVERTAKEN_MESSAGE) * event_count)
            elif fault == "close_stream":
                self.send_body(200, OVERLOADED_STREAM.encode())
            elif stale_responses and (stale_body := stale_responses.find_body(self.path)):
                self.send_body(200, stale_body)
            elif fault == "delay_request":
                delayed_requests.append(request)
            elif fault != "drop_request":
                if fault == "repeat_request":
                    deliver_request(request)
                with send_upstream(*request) as response:
                    if fault == "deliver_delayed":
                        with suppress(IndexError):
                            deliver_request(delayed_requests.popleft())
                    if fault == "hold_response":
                        response_body = response.read()
                        with stall_lock:
                            hold_response()
                        self.send_body(response.status, response_body)
                    elif fault == "keep_indexing":
                        page = json.loads(response.read()) | {
                            "records": [],
                            "next": self.path.split("/")[3],
                        }
                        time.sleep(INDEXING_SECONDS)
                        self.send_body(200, json.dumps(page).encode())
                    elif fault != "drop_response":
                        self.forward_response(response)

        def forward_response(self, response: HTTPResponse) -> None:
            if response.getheader("content-type") == "text/event-stream":
                self.close_connection = True
                self.send_response_only(response.status)
                self.end_headers()
                with suppress(ConnectionError):
                    while chunk := response.read1():
                        self.wfile.write(chunk)
                return
            body = response.read()
            if stale_responses and response.status == 200:
                stale_responses.store_body(self.path, body)
            self.send_body(response.status, body)

        def send_body(self, status: int, body: bytes) -> None:
            self.send_response_only(status)
            if self.headers.get("connection") == "close":
                self.send_header("connection", "close")
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
