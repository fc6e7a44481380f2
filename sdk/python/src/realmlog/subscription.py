"""A stream of a realm's events that resumes on any node with no gap or repeat."""

import asyncio
import json
import logging
import time
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing

from aiohttp import ClientResponse

from .connection import Connection, Request, parse_problem
from .errors import InvalidResponseError, RealmlogError
from .session import RealmSession
from .signer import Signer
from .stored_markers import get_event_cursor
from .types import Event, StaleReason, parse_event

IDLE_TIMEOUT_SECONDS = 9
MAX_MESSAGE_BYTES = 16 * 1024 * 1024
# A node renders the `has_more` of an event's `transaction` last.
CONTINUED_TRANSACTION_SUFFIX = b'"has_more":true}}'

StaleHandler = Callable[[StaleReason | None], object]


class StalenessTracker:
    """Calls a handler when a stream's stale reason changes. The default one logs a warning."""

    def __init__(self, subject: str, handler: StaleHandler | None) -> None:
        self._subject, self._handler = subject, handler
        self._reason: StaleReason | None = None

    def set_reason(self, reason: StaleReason | None) -> None:
        if reason == self._reason:
            return
        self._reason = reason
        if self._handler is not None:
            self._handler(reason)
        elif reason is not None:
            message = "the subscription to %s may be stale: %s"
            logging.getLogger("realmlog").warning(message, self._subject, reason)


async def parse_messages(response: ClientResponse) -> AsyncGenerator[tuple[bytes, bytes], None]:
    """Yield each server-sent event's name and single data line. It ends only with an error."""
    buffer = name = data = b""
    # The events of a transaction wait here for its last one.
    messages = []
    while len(buffer) <= MAX_MESSAGE_BYTES:
        async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
            chunk = await response.content.readany()
        if not chunk:
            raise ConnectionError("the subscription ended without a close message")
        *lines, buffer = (buffer + chunk).split(b"\n")
        for line in lines:
            if line.startswith(b"event:"):
                name = line.removeprefix(b"event:").strip()
            elif line.startswith(b"data:"):
                data = line.removeprefix(b"data:")
            elif not line.strip():
                if name == b"close":
                    raise parse_problem(data)
                messages.append((name, data))
                if not data.endswith(CONTINUED_TRANSACTION_SUFFIX):
                    for message in messages:
                        yield message
                    messages.clear()
                name = data = b""
    raise InvalidResponseError(f"a subscription message exceeds {MAX_MESSAGE_BYTES} bytes")


async def read_messages(
    connection: Connection, request: Request
) -> AsyncGenerator[tuple[bytes, bytes], None]:
    with connection.use_node() as url:
        async with asyncio.timeout(connection.request_timeout):
            response = await connection.open_response(url, request)
        async with response, aclosing(parse_messages(response)) as messages:
            async for message in messages:
                yield message


def was_served(seconds: float, error: RealmlogError) -> bool:
    """A node sends its first message before it finds that it lacks the capacity or the history for
    a stream. Such a stream counts as served only if it has lasted.
    """
    is_refusal = error.code in ("overloaded", "storage_unavailable")
    return seconds >= IDLE_TIMEOUT_SECONDS or not is_refusal


async def follow_messages(
    connection: Connection,
    signer: Signer,
    create_request: Callable[[], Request],
    observe_failure: Callable[[RealmlogError], Awaitable[None]] | None = None,
    *,
    events_reset_backoff: bool = False,
) -> AsyncGenerator[tuple[bytes | None, bytes], None]:
    """Yield messages until access ends or `retry_timeout` passes. A name of `None` is a retry."""
    backoff = None
    while True:
        scopes = signer.get_credential().scopes
        request, first_message_time = create_request(), None
        try:
            async with aclosing(read_messages(connection, request)) as messages:
                async for message in messages:
                    first_message_time = first_message_time or time.monotonic()
                    if events_reset_backoff and message[0] == b"event":
                        backoff = None
                    yield message
                    # An open stream keeps the scope of its token for as long as that grant is live.
                    is_continued = message[1].endswith(CONTINUED_TRANSACTION_SUFFIX)
                    if not is_continued and signer.get_credential().scopes != scopes:
                        break
        except RealmlogError as error:
            if first_message_time and was_served(time.monotonic() - first_message_time, error):
                backoff = None
            if observe_failure:
                await observe_failure(error)
            # A token or grant that has been renewed since the stream opened gets a new attempt.
            if not await signer.wait_for_authorization(request.authorization, error.code):
                backoff = backoff or connection.start_backoff()
                await backoff.wait_or_raise(error)
                yield None, b""


async def follow_events(
    session: RealmSession, circle: str | None, after: str | None, on_stale: StaleHandler | None
) -> AsyncGenerator[Event, None]:
    """Yield the events after the cursor `after`."""
    after = get_event_cursor(after)
    min_commit: int | None = None
    staleness = StalenessTracker(f"realm {session.realm_id}", on_stale)

    def create_request() -> Request:
        path = "/subscription"
        return session.create_request(path, circle=circle, after=after, min_commit=min_commit)

    messages = follow_messages(
        session.connection,
        session.signer,
        create_request,
        session.observe_failure,
        events_reset_backoff=True,
    )
    async with aclosing(messages):
        async for name, data in messages:
            if name == b"event":
                event = parse_event(json.loads(data))
                after = event.cursor
                session.observe_cursor(event.cursor)
                yield event
            elif name == b"progress":
                progress = json.loads(data)
                after, min_commit = progress["cursor"], progress["min_commit"]
                session.raise_min_commit(progress["min_commit"])
                staleness.set_reason(progress.get("stale_reason"))
            elif name is None:
                staleness.set_reason("reconnecting")
