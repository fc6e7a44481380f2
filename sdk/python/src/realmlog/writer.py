"""Collects one realm's concurrent writes into batches, and replaces events that cannot commit."""

import asyncio
from collections import deque
from dataclasses import dataclass

from .errors import RealmlogError
from .protocol import MAX_BODY_BYTES, Fields
from .session import RealmSession
from .signer import GRANT_ERROR_CODES
from .submission import Draft, Failure, Submission, sign_draft, submit_events
from .types import Committed

MAX_BATCH_EVENTS = 256
# Batches stay below nginx's default client_max_body_size of 1 MiB.
MAX_BATCH_BYTES = 1_000_000
EVENT_OVERHEAD_BYTES = 512
MAX_CONCURRENT_BATCHES = 8
MAX_QUEUED_WRITES = 100_000


@dataclass(slots=True)
class Write:
    """A draft and the future that its caller awaits."""

    draft: Draft
    future: asyncio.Future[Committed]

    def set_result(self, result: Committed | Exception) -> None:
        if self.future.done():
            return
        if isinstance(result, Committed):
            self.future.set_result(result)
        else:
            self.future.set_exception(result)


class Writer:
    """Writes that start in one event loop iteration, or behind busy requests, share a request."""

    def __init__(self, session: RealmSession) -> None:
        self._session = session
        self._queue: deque[Write] = deque()
        self._workers: set[asyncio.Task[None] | None] = set()

    def enqueue_draft(self, draft: Draft) -> asyncio.Future[Committed]:
        self._session.connection.sockets.check_usable()
        length = len(draft.content or b"")
        if length > MAX_BODY_BYTES:
            raise RealmlogError(
                "body_too_large", f"body of {length} bytes exceeds {MAX_BODY_BYTES}"
            )
        if len(self._queue) >= MAX_QUEUED_WRITES:
            raise RealmlogError(
                "overloaded", f"{MAX_QUEUED_WRITES} writes are queued", retryable=True
            )
        write = Write(draft, asyncio.get_running_loop().create_future())
        self._queue.append(write)
        if len(self._workers) < MAX_CONCURRENT_BATCHES:
            self._workers.add(asyncio.create_task(self._drain_queue()))
        return write.future

    async def _drain_queue(self) -> None:
        try:
            while batch := self._take_batch():
                try:
                    await self._commit_batch(batch)
                except Exception as error:
                    for write in batch:
                        write.set_result(error)
        finally:
            self._workers.discard(asyncio.current_task())

    def _take_batch(self) -> list[Write]:
        batch: list[Write] = []
        byte_count = 0
        while self._queue and len(batch) < MAX_BATCH_EVENTS:
            byte_count += len(self._queue[0].draft.content or b"") + EVENT_OVERHEAD_BYTES
            if batch and byte_count > MAX_BATCH_BYTES:
                break
            batch.append(self._queue.popleft())
        return batch

    async def _commit_batch(self, batch: list[Write]) -> None:
        backoff = self._session.connection.start_backoff()
        can_replace = True
        while batch := await self._sign_and_submit(batch, can_replace):
            can_replace = await backoff.wait()
            await self._session.get_head()

    async def _sign_and_submit(self, batch: list[Write], can_replace: bool) -> list[Write]:
        """Complete the writes of `batch`, except those to sign again, which it returns."""
        session = self._session
        basis = await session.get_basis(write.draft for write in batch)
        credential, station = session.signer.get_credential(), session.station
        signed = []
        for write in batch:
            try:
                if not write.future.cancelled():
                    draft = session.decode_draft(write.draft)
                    signed.append((write, sign_draft(credential, session.realm_id, basis, draft)))
            except RealmlogError as error:
                write.set_result(error)
            except (ValueError, KeyError, TypeError, OverflowError) as error:
                message = f"cannot encode action {write.draft.action}: {error!r}"
                write.set_result(RealmlogError("invalid_request", message))
        if not signed:
            return []
        outcomes = await submit_events(session.connection, [item for _, item in signed])
        codes = {outcome.error.code for outcome in outcomes if isinstance(outcome, Failure)}
        grant_error_code = max(codes & GRANT_ERROR_CODES, default="")
        was_renewed = await session.signer.wait_for_renewal(credential, grant_error_code)
        replaced = []
        for (write, submission), outcome in zip(signed, outcomes, strict=True):
            if can_replace and needs_replacement(submission, outcome, was_renewed):
                replaced.append(write)
                continue
            try:
                write.set_result(await session.accept_outcome(submission, outcome, station))
            except RealmlogError as error:
                write.set_result(error)
        return replaced


def needs_replacement(submission: Submission, outcome: Fields | Failure, was_renewed: bool) -> bool:
    """After an unknown outcome, only `expired` permits a second signature."""
    if not isinstance(outcome, Failure):
        return False
    if outcome.status == "expired":
        return True
    code = outcome.error.code
    is_outdated = code == "role_newer_than_basis" or (code in GRANT_ERROR_CODES and was_renewed)
    return is_outdated and not submission.was_unknown
