"""Polls for a condition."""

import time


class WaitTimeoutError(RuntimeError):
    """A condition of `wait_until` was not satisfied before its timeout."""


def wait_until(predicate, timeout_seconds, description=None, interval_seconds=0.25):
    """Return the first true result of `predicate`. At the timeout, raise if `description` is given."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            if description:
                raise WaitTimeoutError(f"{description}: not satisfied within timeout_seconds={timeout_seconds}")
            break
        time.sleep(interval_seconds)
    return result
