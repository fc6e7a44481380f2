"""Retry delays."""

import asyncio
import random
import time

from .errors import RealmlogError

MIN_DELAY_SECONDS = 0.005
MAX_DELAY_SECONDS = 0.4


class Backoff:
    """Exponential backoff with jitter, for at most `timeout` seconds."""

    def __init__(self, timeout: float) -> None:
        self.deadline = time.monotonic() + timeout
        self._timeout, self._delay = timeout, MIN_DELAY_SECONDS

    def restart_timeout(self) -> None:
        self.deadline = time.monotonic() + self._timeout

    def has_timed_out(self) -> bool:
        return time.monotonic() >= self.deadline

    async def wait(self) -> bool:
        """Sleep before the next attempt. Return `False` at once if the timeout has passed."""
        if self.has_timed_out():
            return False
        await asyncio.sleep(self._delay * random.uniform(0.5, 1))
        self._delay = min(self._delay * 2, MAX_DELAY_SECONDS)
        return True

    async def wait_or_raise(self, error: RealmlogError) -> None:
        """Sleep before the next attempt, or raise `error` if there should be none."""
        if not (error.retryable and await self.wait()):
            raise error
