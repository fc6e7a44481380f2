"""Bounds the writes to one station that have started and not ended, and so the client's memory."""

import time

from .errors import RealmlogError

MIN_WRITE_LIMIT = 4096
# The lower bound from a refusal until the backlog is empty, so that a slow station recovers soon.
MIN_OVERLOADED_WRITE_LIMIT = 1024
MAX_WRITE_LIMIT = 100_000
MAX_BACKLOG_BYTES = 256 << 20
# The limit approaches the number of writes that end in this time.
TARGET_DRAIN_SECONDS = 1.5
# The limit halves at most once in this time, so that one stall does not lower it.
HALF_LIFE_SECONDS = 0.25
# A faster write says little about the rate: its time is mostly the round trip.
MIN_SAMPLE_SECONDS = 0.25


class Backlog:
    def __init__(self) -> None:
        self._write_count = self._byte_count = 0
        self._write_limit: float = MAX_WRITE_LIMIT
        self._min_write_limit = MIN_WRITE_LIMIT
        self._last_sample_time = time.monotonic()

    def admit_write(self, byte_count: int, *, is_content: bool) -> int:
        """Return the write's position. A write that changes authority is never refused."""
        is_full = self._write_count >= self._write_limit or self._byte_count >= MAX_BACKLOG_BYTES
        if is_full and is_content:
            self._min_write_limit = MIN_OVERLOADED_WRITE_LIMIT
            message = (
                f"{self._write_count} writes of {self._byte_count} bytes already wait for this "
                "station; await some before you start more"
            )
            raise RealmlogError("overloaded", message, retryable=True)
        self._write_count += 1
        self._byte_count += byte_count
        return self._write_count

    def release_write(self, byte_count: int) -> None:
        self._write_count -= 1
        self._byte_count -= byte_count
        if self._write_count == 0:
            self._write_limit, self._min_write_limit = MAX_WRITE_LIMIT, MIN_WRITE_LIMIT

    def record_commit(self, position: int, queue_time: float) -> None:
        """Adapt the limit to the rate at which the writes before `position` have ended."""
        now = time.monotonic()
        duration = now - queue_time
        is_fast = duration < MIN_SAMPLE_SECONDS
        target = MAX_WRITE_LIMIT if is_fast else position * TARGET_DRAIN_SECONDS / duration
        decay = 0.5 ** min((now - self._last_sample_time) / HALF_LIFE_SECONDS, 1)
        limit = max(target, self._write_limit * decay, self._min_write_limit)
        self._write_limit, self._last_sample_time = min(limit, MAX_WRITE_LIMIT), now
