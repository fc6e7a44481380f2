"""Flow control for the writes to one station. docs/sdks.md states the rules."""

import asyncio
import math
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import accumulate, takewhile
from typing import Literal

from .backlog import Backlog
from .errors import RealmlogError

# What an event counts for beside its body. It covers the header and the receipt.
EVENT_OVERHEAD_BYTES = 1024
# Batches stay below nginx's default client_max_body_size of 1 MiB.
MAX_BATCH_BYTES = 1_000_000
MIN_WINDOW_BYTES = 64 << 10
INITIAL_WINDOW_BYTES = 256 << 10
MAX_WINDOW_BYTES = 16 << 20
# A request that takes this much longer than the fastest one shrinks the window.
TARGET_QUEUE_DELAY_SECONDS = 0.5
MIN_PROBE_DELAY_SECONDS = 0.01
MAX_PROBE_DELAY_SECONDS = 2
# A probe waits for the duration of the outage, divided by this value.
PROBE_DELAY_DIVISOR = 10
# A failure this long after the previous one starts a new outage.
MAX_FAILURE_GAP_SECONDS = 15

Feedback = Literal["success", "refusal", "failure"]
"""A refusal may not have come from the station. After a failure, some event is sent again."""


def measure_cost(content: bytes | None) -> int:
    return EVENT_OVERHEAD_BYTES + len(content or b"")


def count_batch(costs: Iterable[int], max_bytes: int) -> int:
    """Return the length of the longest prefix within `max_bytes`, and at least 1."""
    return max(1, sum(1 for _ in takewhile(lambda total: total <= max_bytes, accumulate(costs))))


class SendWindow:
    """Bounds the bytes in flight by the latency that they cause, and paces retries."""

    def __init__(self) -> None:
        self.success_count = 0
        self._size = INITIAL_WINDOW_BYTES
        self._in_flight_bytes = 0
        self._base_latency = math.inf
        self._last_answer_time = time.monotonic()
        self._outage_start_time = self._last_failure_time = self._next_probe_time = -math.inf
        self._has_probe = False
        self._queue = asyncio.Lock()
        self._space_freed = asyncio.Event()
        self._retry_allowed = asyncio.Event()

    def get_batch_bytes(self) -> int:
        """Half of the window keeps two requests in flight."""
        return min(self._size // 2, MAX_BATCH_BYTES)

    def check_progress(self, queue_time: float, timeout: float) -> None:
        """Raise if nothing has been answered for `timeout` while a write has waited."""
        wait = time.monotonic() - max(self._last_answer_time, queue_time)
        if wait >= timeout:
            reason = f"no earlier write was answered for {wait:.0f} s"
            message = f"the event was not sent, because {reason}"
            raise RealmlogError("station_unavailable", message, retryable=True)

    async def reserve_space(self, byte_count: int) -> None:
        """Wait until the window is not full. A request may exceed the space that is left."""
        async with self._queue:
            while self._in_flight_bytes >= self._size:
                self._space_freed.clear()
                await self._space_freed.wait()
            self._in_flight_bytes += byte_count

    def release_space(self, byte_count: int) -> None:
        self._in_flight_bytes -= byte_count
        self._space_freed.set()

    async def wait_for_retry(self, success_count: int, deadline: float) -> bool:
        """Wait for a success after `success_count`, the deadline, or the turn to be the only
        probe. Return whether the caller is that probe, and so has to call `end_probe`.
        """
        while self.success_count == success_count and (now := time.monotonic()) < deadline:
            if not self._has_probe and now >= self._next_probe_time:
                self._has_probe = True
                return True
            end_time = deadline if self._has_probe else min(deadline, self._next_probe_time)
            with suppress(TimeoutError):
                async with asyncio.timeout(end_time - now):
                    await self._retry_allowed.wait()
        return False

    def end_probe(self) -> None:
        self._has_probe = False
        self._wake_retries()

    def record_feedback(self, byte_count: int, latency: float, feedback: Feedback) -> None:
        self._resize_window(byte_count, latency, feedback)
        now = time.monotonic()
        if feedback == "failure":
            self._record_failure(now)
        else:
            self._last_answer_time = now
        if feedback == "success":
            self.success_count += 1
            self._last_failure_time = self._next_probe_time = -math.inf
            self._wake_retries()

    def _record_failure(self, now: float) -> None:
        if now - self._last_failure_time >= MAX_FAILURE_GAP_SECONDS:
            self._outage_start_time = now
        self._last_failure_time = now
        if self._next_probe_time <= now:
            delay = max(
                (now - self._outage_start_time) / PROBE_DELAY_DIVISOR, MIN_PROBE_DELAY_SECONDS
            )
            self._next_probe_time = now + min(delay, MAX_PROBE_DELAY_SECONDS)

    def _wake_retries(self) -> None:
        self._retry_allowed.set()
        self._retry_allowed = asyncio.Event()

    def _resize_window(self, byte_count: int, latency: float, feedback: Feedback) -> None:
        """Per round trip, a window in use doubles while it is fast and halves while it is slow."""
        size = self._size
        # The smallest window queues nothing, so its latency is that of the path.
        if feedback == "success" and (size == MIN_WINDOW_BYTES or latency < self._base_latency):
            self._base_latency = latency
        if feedback == "failure":
            size -= byte_count
        elif latency > self._base_latency + TARGET_QUEUE_DELAY_SECONDS:
            size -= byte_count // 2
        elif self._in_flight_bytes >= size // 4:
            size += min(byte_count, size)
        self._size = max(MIN_WINDOW_BYTES, min(size, MAX_WINDOW_BYTES))


@dataclass(slots=True)
class StationFlow:
    """Each station has its own, so that a stalled station holds up no other."""

    backlog: Backlog = field(default_factory=Backlog)
    window: SendWindow = field(default_factory=SendWindow)
