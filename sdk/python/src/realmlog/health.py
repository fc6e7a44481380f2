"""Tells a hung node from a slow request, long before the request's timeout.

A request can be slow because of its realm's station or the client's link. So a silent node and the
others are all probed, and it is hung only if it loses by far. A single endpoint may be a load
balancer: it is probed several times, and competes with itself.
"""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager

# How long a node may be silent before it is checked, and may then lag the fastest other node.
SUSPICION_DELAY_SECONDS = 0.25
# A node may also take this many times as long as the fastest other node.
LATENCY_FACTOR = 3
CHECK_INTERVAL_SECONDS = 1
CHECK_TIMEOUT_SECONDS = 3
# The probes of a single endpoint. In a rotation over 2, 3 or 5 nodes they reach each, and the next
# request reaches another node than the last.
BALANCER_PROBE_COUNT = 6

Probe = Callable[[], Coroutine[None, None, bool]]
"""Returns whether a node answered."""


class NodeHealth:
    """The checks of one node."""

    def __init__(self, send_probe: Probe, other_probes: list[Probe]) -> None:
        self._send_probe, self._other_probes = send_probe, other_probes
        self._last_response_time = self._hung_time = self._healthy_time = -math.inf
        self._hung_count = 0
        self._lock = asyncio.Lock()

    @contextmanager
    def watch_request(self, timeout: asyncio.Timeout, upload_seconds: float) -> Iterator[None]:
        """Make `timeout` expire if the node is found hung during the block."""
        start_time, tasks = time.monotonic(), []

        async def expire_if_hung() -> None:
            await self._wait_until_hung(start_time)
            if not timeout.expired():
                timeout.reschedule(0)

        def start_checks() -> None:
            tasks.append(asyncio.create_task(expire_if_hung()))

        # Behind a balancer the hung node may not be this request's, so each repetition gets longer.
        factor = 1 if self._other_probes else 1 + self._hung_count**2
        delay = upload_seconds + factor * SUSPICION_DELAY_SECONDS
        timer = asyncio.get_running_loop().call_later(delay, start_checks)
        try:
            yield
            self._last_response_time, self._hung_count = time.monotonic(), 0
        finally:
            timer.cancel()
            for task in tasks:
                task.cancel()

    async def _wait_until_hung(self, start_time: float) -> None:
        # Requests share one check, and sleep while they hold the lock.
        async with self._lock:
            while self._hung_time < start_time:
                check_time = max(
                    self._healthy_time + CHECK_INTERVAL_SECONDS,
                    self._last_response_time + SUSPICION_DELAY_SECONDS,
                )
                if check_time > time.monotonic():
                    await asyncio.sleep(check_time - time.monotonic())
                elif await self._is_hung():
                    self._hung_time, self._hung_count = time.monotonic(), self._hung_count + 1
                else:
                    self._healthy_time = time.monotonic()

    async def _is_hung(self) -> bool:
        start_time, own_count = time.monotonic(), 1 if self._other_probes else BALANCER_PROBE_COUNT
        own = {asyncio.create_task(self._send_probe()) for _ in range(own_count)}
        pending = {*own, *(asyncio.create_task(probe()) for probe in self._other_probes)}
        try:
            while own & pending:
                done, pending = await asyncio.wait(
                    pending, timeout=CHECK_TIMEOUT_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    break
                if any(task.result() for task in done):
                    latency = time.monotonic() - start_time
                    _, silent = await asyncio.wait(
                        own, timeout=latency * LATENCY_FACTOR + SUSPICION_DELAY_SECONDS
                    )
                    return bool(silent) and self._last_response_time < start_time
            return False
        finally:
            for task in pending:
                task.cancel()
