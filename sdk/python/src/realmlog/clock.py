"""The offset of the local clock from the organization's, by which holds are set and judged."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from .types import get_time_after

MAX_MEASUREMENT_AGE_MS = 10_000
# A local clock that is at most this far behind the organization's counts as right. One that is
# ahead is always corrected, since its holds could exceed a circle's maximum.
TOLERANCE_MS = 1000
MAX_MEASUREMENT_COUNT = 3


class OrganizationClock:
    """`fetch_time` reads `/v1/time`."""

    def __init__(self, fetch_time: Callable[[], Awaitable[Any]]) -> None:
        self._fetch_time = fetch_time
        self._offset_ms = 0
        self._measured_at = 0
        self._measurement: asyncio.Task[None] | None = None

    async def get_time(self) -> int:
        """Return the corrected local time. A step of the local clock causes a new measurement."""
        if not 0 <= get_time_after(0) - self._measured_at <= MAX_MEASUREMENT_AGE_MS:
            # Concurrent callers share one request.
            if self._measurement is None or self._measurement.done():
                self._measurement = asyncio.create_task(self._measure_offset())
            await asyncio.shield(self._measurement)
        return get_time_after(0) + self._offset_ms

    async def _measure_offset(self) -> None:
        for _ in range(MAX_MEASUREMENT_COUNT):
            if (offset_ms := await self._fetch_offset()) is not None:
                break
        self._offset_ms, self._measured_at = offset_ms or 0, get_time_after(0)

    async def _fetch_offset(self) -> int | None:
        """Return `None` if the request took so long that it may hide a clock that is ahead."""
        sent_at = get_time_after(0)
        time: int = (await self._fetch_time())["time"]
        offset_ms = time - get_time_after(0)
        if offset_ms < -TOLERANCE_MS and time >= sent_at - TOLERANCE_MS:
            return None
        return 0 if time >= sent_at and offset_ms <= TOLERANCE_MS else offset_ms
