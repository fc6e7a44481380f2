"""Keeps the keyed transactions whose outcome is unknown.

A refusal leaves its key free, so the failure of a repetition is final only once no copy of these
can commit.
"""

import time
from dataclasses import replace

from .errors import RealmlogError, UnknownOutcomeError
from .idempotency import fetch_first_transaction
from .protocol import Fields
from .receipts import submit_signed
from .session import RealmSession
from .submission import Submission
from .types import CommittedTransaction

# Beyond this, the oldest transactions are forgotten, as by a restart.
MAX_BYTES = 64 * 1024 * 1024


class UnresolvedTransactions:
    def __init__(self, session: RealmSession) -> None:
        self._session = session
        self._entries: dict[str, tuple[Fields, Submission]] = {}
        self._byte_count = 0

    def add_transaction(self, idempotency: Fields, submission: Submission) -> None:
        submission.was_unknown = True
        self._entries[submission.event_id] = idempotency, submission
        self._byte_count += len(submission.encoded)
        while self._byte_count > MAX_BYTES:
            self._remove_entry(next(iter(self._entries)))

    def remove_key(self, idempotency: Fields) -> None:
        """Forget the transactions under the key of `idempotency`, which a commit has taken."""
        for other, submission in list(self._entries.values()):
            if other["key"] == idempotency["key"]:
                self._remove_entry(submission.event_id)

    async def resolve_earlier_calls(self, idempotency: Fields) -> CommittedTransaction | None:
        """Submit again what earlier calls with `idempotency` have left unknown.

        Return the transaction that has committed, or `None` if none of them ever can. Raise
        `UnknownOutcomeError` otherwise.
        """
        for submission in [item for other, item in self._entries.values() if other == idempotency]:
            if first := await self._resubmit_transaction(idempotency, submission):
                self.remove_key(idempotency)
                return first
            self._remove_entry(submission.event_id)
        return None

    async def _resubmit_transaction(
        self, idempotency: Fields, submission: Submission
    ) -> CommittedTransaction | None:
        session, station = self._session, self._session.station
        outcomes, generation = await submit_signed(session, station, [submission], time.monotonic())
        try:
            first = await session.accept_transaction(submission, outcomes[0], station, generation)
        except UnknownOutcomeError:
            raise
        except RealmlogError as error:
            if error.code != "duplicate_transaction":
                return None
            try:
                if found := await fetch_first_transaction(session, idempotency):
                    return found
            except RealmlogError as failure:
                raise UnknownOutcomeError(submission.event_id, failure) from failure
            raise UnknownOutcomeError(submission.event_id, error) from error
        return replace(first, is_repeated=True)

    def _remove_entry(self, event_id: str) -> None:
        if entry := self._entries.pop(event_id, None):
            self._byte_count -= len(entry[1].encoded)
