"""Turns a record watch into a work queue that competing agents share."""

import asyncio
import random
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass

from .errors import RealmlogError
from .types import Record

# The watch normally reports the winner's write sooner. This covers a hold that has ended by the
# estimated time but not by the station's.
LOST_CLAIM_DELAY_SECONDS = 1


@dataclass(slots=True)
class Candidate:
    """A pending record and the earliest realm time at which to claim it."""

    record: Record
    available_at: int


class CandidatePool:
    """The pending records of a watch."""

    def __init__(self) -> None:
        self._candidates: dict[str, Candidate] = {}
        self._changed = asyncio.Event()

    async def track_records(
        self, records: AsyncGenerator[Record, None], is_pending: Callable[[Record], bool]
    ) -> None:
        try:
            async with aclosing(records):
                async for record in records:
                    if record.value is not None and is_pending(record):
                        self._candidates[record.key] = Candidate(record, record.hold_until or 0)
                        self._changed.set()
                    else:
                        self._candidates.pop(record.key, None)
        finally:
            self._changed.set()

    def select_candidate(self, now: int) -> Candidate | None:
        """Choose at random, so that competing agents seldom claim the same record."""
        available = [item for item in self._candidates.values() if item.available_at <= now]
        return random.choice(available) if available else None

    def remove_candidate(self, candidate: Candidate) -> None:
        if self._candidates.get(candidate.record.key) is candidate:
            del self._candidates[candidate.record.key]

    async def wait_for_change(self, now: int) -> None:
        """Return when a record becomes pending, a hold ends or the watch fails."""
        next_time = min((item.available_at for item in self._candidates.values()), default=None)
        timeout = None if next_time is None else (next_time - now) / 1000
        self._changed.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._changed.wait()


async def claim_pending_records(
    records: AsyncGenerator[Record, None],
    is_pending: Callable[[Record], bool],
    claim_record: Callable[[Record], Awaitable[Record | None]],
    get_realm_time: Callable[[], Awaitable[int]],
) -> AsyncGenerator[Record, None]:
    pool = CandidatePool()
    watcher = asyncio.create_task(pool.track_records(records, is_pending))
    try:
        while True:
            now = await get_realm_time()
            if watcher.done():
                break
            candidate = pool.select_candidate(now)
            if candidate is None:
                await pool.wait_for_change(now)
                continue
            try:
                claimed = await claim_record(candidate.record)
            except RealmlogError as error:
                # Another writer's protected record must not end this worker.
                if error.code != "not_author":
                    raise
                pool.remove_candidate(candidate)
                continue
            if claimed:
                candidate.available_at = claimed.hold_until or 0
                yield claimed
            else:
                candidate.available_at = await get_realm_time() + LOST_CLAIM_DELAY_SECONDS * 1000
        watcher.result()
    finally:
        watcher.cancel()
        await asyncio.gather(watcher, return_exceptions=True)
