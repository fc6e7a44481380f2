"""HTTP requests to the nodes of one organization: node selection, failover and retries."""

import asyncio
import io
import json
import ssl
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import aiohttp

from .backoff import Backoff
from .endpoints import parse_endpoint
from .errors import (
    ApiError,
    InvalidResponseError,
    RealmlogError,
    TransportError,
    UnknownOutcomeError,
    convert_parse_errors,
    may_have_been_processed,
)
from .flow import StationFlow
from .health import NodeHealth
from .proofs import Station, verify_station_identity
from .protocol import Fields
from .proxy import find_proxy
from .redaction import describe_file_error
from .sockets import SocketPool
from .upload import UploadRate

FAILED_NODE_AVOIDANCE_SECONDS = 10
RECONNECT_INTERVAL_SECONDS = 1
MAX_RESPONSE_BYTES = 256 * 1024 * 1024
MAX_CACHED_STATIONS = 4096
SIZE_LIMIT_STATUSES = (413, 414, 431)


@dataclass
class Request:
    """A GET, or with `body` a POST. A body that is not `bytes` is sent as JSON."""

    path: str
    query: Fields = field(default_factory=dict)
    body: Any = None
    authorization: str | None = None
    is_write: bool = False
    """Whether it changes state, so that an unanswered attempt leaves its outcome unknown."""
    certificate_id: str | None = None
    """The station certificate whose receipts the generation in the response must cover."""


def parse_problem(document: bytes, status: int = 0) -> ApiError:
    """Parse a problem document. A proxy's error page is an I/O error, unless about a size limit."""
    try:
        problem = json.loads(document)
        return ApiError(
            problem["code"],
            problem["detail"],
            retryable=problem["retryable"],
            status=problem["status"],
        )
    except (ValueError, KeyError, TypeError) as error:
        if status in SIZE_LIMIT_STATUSES:
            message = (
                f"the endpoint or its proxy answered {status}; "
                "nginx limits a body to client_max_body_size"
            )
            return ApiError("request_too_large", message, retryable=False, status=status)
        raise ConnectionError(f"expected a problem document, got {document[:80]!r}") from error


async def read_body(response: aiohttp.ClientResponse, idle_timeout: float) -> bytes:
    """Read a whole body, however long it takes, unless it pauses for `idle_timeout` seconds."""
    body = bytearray()
    while not response.content.at_eof():
        async with asyncio.timeout(idle_timeout):
            body += await response.content.readany()
        if len(body) > MAX_RESPONSE_BYTES:
            raise InvalidResponseError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
    return bytes(body)


class Connection:
    """The nodes of one organization. Any number of clients on one event loop can share it.

    After its first use, it fails with `closed` in a forked process or another event loop.
    A node may stay silent for `request_timeout` seconds, beside the time that an upload takes.
    Attempts start for `retry_timeout` seconds.
    `ca_certificate` is a PEM file of the certificates to trust instead of the system's.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        ca_certificate: str | Path | None = None,
        request_timeout: float = 10,
        retry_timeout: float = 30,
    ) -> None:
        if not endpoints:
            raise RealmlogError("invalid_request", "endpoints is empty")
        self.endpoints = [parse_endpoint(url) for url in endpoints]
        self._proxy_options = {url: find_proxy(url) for url in self.endpoints}
        self.request_timeout = request_timeout
        self.retry_timeout = retry_timeout
        self.preferred_index = 0
        self._avoided_until = dict.fromkeys(self.endpoints, 0.0)
        # The next request to these closes its socket, which a load balancer keeps on one node.
        self._reconnecting_urls: set[str] = set()
        self._next_reconnect_times = dict.fromkeys(self.endpoints, 0.0)
        self.flows: defaultdict[str, StationFlow] = defaultdict(StationFlow)
        self._health = {url: self._create_health(url) for url in self.endpoints}
        self._upload_rate = UploadRate()
        self._stations: dict[str, Station] = {}
        try:
            tls = ssl.create_default_context(cafile=ca_certificate) if ca_certificate else None
        except OSError as error:
            message = f"cannot load {describe_file_error(ca_certificate, error)}"
            raise RealmlogError("invalid_request", message) from None
        self.sockets = SocketPool(tls)
        # A load balancer assigns only a new connection anew.
        self._probe_sockets = SocketPool(tls, reuses_sockets=False)

    async def close(self) -> None:
        """Close all sockets. Later requests fail with the code `closed`."""
        await self.sockets.close()
        await self._probe_sockets.close()

    def start_backoff(self) -> Backoff:
        return Backoff(self.retry_timeout)

    def get_stall_timeout(self) -> float:
        """A write fails unsent after it has waited this long with no answer from its station."""
        return self.retry_timeout + self.request_timeout

    def prefer_next_node(self, failed_index: int) -> None:
        """Prefer the next node that has not failed lately, or else simply the next, unless another
        request has already moved on from `failed_index`.
        """
        url = self.endpoints[failed_index]
        if time.monotonic() >= self._next_reconnect_times[url]:
            self._next_reconnect_times[url] = time.monotonic() + RECONNECT_INTERVAL_SECONDS
            self._reconnecting_urls.add(url)
        if self.preferred_index == failed_index:
            count, now = len(self.endpoints), time.monotonic()
            indexes = [(failed_index + offset) % count for offset in range(1, count)]
            usable = (
                index for index in indexes if now >= self._avoided_until[self.endpoints[index]]
            )
            self.preferred_index = next(usable, (failed_index + 1) % count)

    @contextmanager
    def use_node(self) -> Iterator[str]:
        """Yield the URL for one attempt. A transient failure in the block selects another node."""
        index = self.preferred_index
        url = self.endpoints[index]
        try:
            yield url
        except ApiError as error:
            if error.retryable:
                self.prefer_next_node(index)
            raise
        except (aiohttp.ClientError, OSError) as error:
            self._avoided_until[url] = time.monotonic() + FAILED_NODE_AVOIDANCE_SECONDS
            self.prefer_next_node(index)
            if isinstance(error, aiohttp.ClientHttpProxyError):
                # `error` holds the request's headers, and so the proxy's password.
                proxy = self._proxy_options[url]["proxy"].removeprefix("http://")
                message = f"proxy {proxy}: CONNECT was answered with status {error.status}"
                raise TransportError(url, ConnectionError(message), was_sent=False) from None
            was_sent = not isinstance(error, aiohttp.ClientConnectorError)
            raise TransportError(url, error, was_sent=was_sent) from error

    async def send_once(self, request: Request) -> bytes:
        """Make one attempt and return the response body."""
        with self.use_node() as url:
            async with await self.open_response(url, request) as response:
                return await read_body(response, self.request_timeout)

    async def fetch_json(self, request: Request) -> Any:
        """Repeat an idempotent request until it succeeds, fails permanently or times out."""
        backoff, is_in_doubt = self.start_backoff(), False
        while True:
            try:
                body = await self.send_once(request)
                with convert_parse_errors(f"the response to {request.path}"):
                    return json.loads(body)
            except RealmlogError as error:
                is_in_doubt |= request.is_write and may_have_been_processed(error)
                if not is_in_doubt:
                    await backoff.wait_or_raise(error)
                elif not (error.retryable and await backoff.wait()):
                    raise UnknownOutcomeError("", error) from error

    async def get_station(self, certificate_id: str) -> Station:
        """Fetch a station certificate and verify it from its organization's genesis."""
        if certificate_id not in self._stations:
            identity = await self.fetch_json(Request(f"/v1/station-certificates/{certificate_id}"))
            if len(self._stations) >= MAX_CACHED_STATIONS:
                self._stations.clear()
            with convert_parse_errors(f"station certificate {certificate_id}"):
                self._stations[certificate_id] = verify_station_identity(identity, certificate_id)
        return self._stations[certificate_id]

    async def open_response(self, url: str, request: Request) -> aiohttp.ClientResponse:
        """Return once a successful response's headers arrive, unless the node is hung or slow."""
        headers = {"authorization": request.authorization} if request.authorization else {}
        if request.certificate_id:
            headers["realmlog-certificate"] = request.certificate_id
        if url in self._reconnecting_urls:
            self._reconnecting_urls.remove(url)
            headers["connection"] = "close"
        body = request.body
        if body is not None and not isinstance(body, bytes):
            body, headers["content-type"] = json.dumps(body).encode(), "application/json"
        byte_count, start_time = len(body or b""), time.monotonic()
        upload_seconds = self._upload_rate.estimate_seconds(byte_count)
        try:
            async with asyncio.timeout(upload_seconds + self.request_timeout) as timeout:
                with self._health[url].watch_request(timeout, upload_seconds):
                    response = await self.sockets.get_session().request(
                        "GET" if body is None else "POST",
                        url + request.path,
                        params={
                            name: value
                            for name, value in request.query.items()
                            if value is not None
                        },
                        headers=headers,
                        data=body and io.BytesIO(body),
                        allow_redirects=False,
                        **self._proxy_options[url],
                    )
        finally:
            self._upload_rate.record_request(byte_count, time.monotonic() - start_time)
        if response.status != 200:
            async with response:
                raise parse_problem(
                    await read_body(response, self.request_timeout), response.status
                )
        if body is not None:
            self._follow_leader_hint(response.headers.get("realmlog-leader", ""))
        return response

    def _create_health(self, url: str) -> NodeHealth:
        others = [other for other in self.endpoints if other != url]
        return NodeHealth(
            partial(self._send_probe, url), [partial(self._send_probe, other) for other in others]
        )

    async def _send_probe(self, url: str) -> bool:
        try:
            session = self._probe_sockets.get_session()
            options = self._proxy_options[url]
            async with session.get(f"{url}/v1/node", allow_redirects=False, **options) as response:
                return response.status == 200
        except (aiohttp.ClientError, OSError, RealmlogError):
            return False

    def _follow_leader_hint(self, url: str) -> None:
        """A hint selects among the configured endpoints. It never adds one."""
        if url in self.endpoints and time.monotonic() >= self._avoided_until[url]:
            self.preferred_index = self.endpoints.index(url)
