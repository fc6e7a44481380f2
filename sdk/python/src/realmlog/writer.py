"""Collects one realm's concurrent writes into batches, and replaces events that cannot commit."""

import asyncio
import time
from collections import deque
from dataclasses import dataclass, replace
from itertools import islice
from typing import Any

from .backlog import Backlog
from .errors import RealmlogError, UnknownOutcomeError
from .flow import SendWindow, count_batch
from .protocol import MAX_BODY_BYTES, Fields
from .receipts import submit_signed
from .session import RealmSession
from .signer import GRANT_ERROR_CODES
from .submission import Draft, Failure, Submission, extend_batch, find_fence_token, sign_draft
from .types import Committed, CommittedTransaction
from .unresolved_transactions import UnresolvedTransactions

MAX_BATCH_EVENTS = 256
MAX_CONCURRENT_BATCHES = 8
CONTENT_ACTION_PREFIXES = ("message.", "record.")


@dataclass(slots=True)
class Write:
    """A draft, the future that its caller awaits, and its admission to a backlog."""

    draft: Draft
    future: asyncio.Future[Any]
    backlog: Backlog
    position: int
    queue_time: float

    def set_result(self, result: Committed | CommittedTransaction | Exception) -> None:
        if self.future.done():
            return
        if not isinstance(result, Exception):
            self.backlog.record_commit(self.position, self.queue_time)
            self.future.set_result(result)
        else:
            self.future.set_exception(result)


class Writer:
    """Writes that start in one event loop iteration, or behind busy requests, share a request."""

    def __init__(self, session: RealmSession) -> None:
        self._session = session
        self.unresolved_transactions = UnresolvedTransactions(session)
        self._queue: deque[Write] = deque()
        self._workers: set[asyncio.Task[None] | None] = set()

    def enqueue_draft(self, draft: Draft) -> asyncio.Future[Committed]:
        check_body_length(draft)
        return self._enqueue_write(draft)

    def enqueue_transaction(
        self, operations: list[Draft], idempotency: Fields | None
    ) -> asyncio.Future[CommittedTransaction]:
        return self._enqueue_write(
            replace(operations[0], content=None, operations=operations, idempotency=idempotency)
        )

    def _enqueue_write(self, draft: Draft) -> asyncio.Future[Any]:
        self._session.connection.sockets.check_usable()
        backlog = self._session.connection.flows[self._session.station].backlog
        is_content = str(draft.action.get("type")).startswith(CONTENT_ACTION_PREFIXES)
        position = backlog.admit_write(draft.count_bytes(), is_content=is_content)
        future = asyncio.get_running_loop().create_future()
        write = Write(draft, future, backlog, position, time.monotonic())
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
                    for write in batch:
                        write.backlog.release_write(write.draft.count_bytes())
        finally:
            self._workers.discard(asyncio.current_task())

    def _take_batch(self) -> list[Write]:
        costs = (write.draft.measure_cost() for write in islice(self._queue, MAX_BATCH_EVENTS))
        count = count_batch(costs, self._get_window().get_batch_bytes())
        count = extend_batch(self._queue, count, lambda write: write.draft.action)
        return [self._queue.popleft() for _ in range(min(count, len(self._queue)))]

    def _get_window(self) -> SendWindow:
        return self._session.connection.flows[self._session.station].window

    async def _commit_batch(self, batch: list[Write]) -> None:
        connection = self._session.connection
        self._get_window().check_progress(batch[-1].queue_time, connection.get_stall_timeout())
        backoff = connection.start_backoff()
        can_replace, submit_time = True, time.monotonic()
        while batch := await self._sign_and_submit(batch, can_replace):
            # The copy for a transfer can outlast the event's basis.
            has_transfer = any(item.draft.action.get("type") == "realm.transfer" for item in batch)
            if has_transfer and time.monotonic() - submit_time > connection.retry_timeout:
                backoff.restart_timeout()
            can_replace = await backoff.wait()
            await self._session.get_head()
            submit_time = time.monotonic()

    async def _sign_and_submit(self, batch: list[Write], can_replace: bool) -> list[Write]:
        """Complete the writes of `batch`, except those to sign again, which it returns."""
        session = self._session
        failures = await session.wait_for_versions([write.draft for write in batch])
        basis = await session.get_basis()
        credential, station = session.signer.get_credential(), session.station
        signed = []
        for write, failure in zip(batch, failures, strict=True):
            try:
                if failure is not None:
                    write.set_result(failure)
                elif not write.future.cancelled():
                    draft = session.decode_draft(write.draft)
                    signed.append((write, sign_draft(credential, session.realm_id, basis, draft)))
            except RealmlogError as error:
                write.set_result(error)
            except (ValueError, KeyError, TypeError, OverflowError) as error:
                message = f"cannot encode action {write.draft.action}: {error!r}"
                write.set_result(RealmlogError("invalid_request", message))
        if not signed:
            return []
        outcomes, generation = await submit_signed(
            session, station, [item for _, item in signed], batch[-1].queue_time
        )
        codes = {outcome.error.code for outcome in outcomes if isinstance(outcome, Failure)}
        grant_error_code = max(codes & GRANT_ERROR_CODES, default="")
        was_renewed = await session.signer.wait_for_renewal(credential, grant_error_code)
        replaced = []
        for (write, submission), outcome in zip(signed, outcomes, strict=True):
            if can_replace and needs_replacement(submission, outcome, was_renewed):
                if write.draft.idempotency:
                    write.draft.fence_token = find_fence_token(outcome) or write.draft.fence_token
                replaced.append(write)
                continue
            accept = session.accept_transaction if submission.operations else session.accept_outcome
            try:
                write.set_result(await accept(submission, outcome, station, generation))
            except RealmlogError as error:
                if write.draft.idempotency and isinstance(error, UnknownOutcomeError):
                    unresolved = self.unresolved_transactions
                    unresolved.add_transaction(write.draft.idempotency, submission)
                write.set_result(error)
        return replaced


def check_body_length(draft: Draft) -> None:
    if (length := len(draft.content or b"")) > MAX_BODY_BYTES:
        raise RealmlogError("body_too_large", f"body of {length} bytes exceeds {MAX_BODY_BYTES}")


def needs_replacement(submission: Submission, outcome: Fields | Failure, was_renewed: bool) -> bool:
    """After an unknown outcome, a copy with an outdated grant may still commit."""
    if not isinstance(outcome, Failure):
        return False
    if outcome.status == "expired":
        return True
    code = outcome.error.code
    is_grant_outdated = code in GRANT_ERROR_CODES and was_renewed
    return code == "role_newer_than_basis" or (is_grant_outdated and not submission.was_unknown)
