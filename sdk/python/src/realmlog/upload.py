"""Estimates how long a request's body takes to reach a node."""

MAX_BYTES_PER_SECOND = 256 << 10
MIN_BYTES_PER_SECOND = 16 << 10
# The time of a smaller request says little about the link.
MIN_SAMPLE_BYTES = 32 << 10


class UploadRate:
    """A rate that the link is assumed to exceed."""

    def __init__(self) -> None:
        self._bytes_per_second: float = MAX_BYTES_PER_SECOND

    def estimate_seconds(self, byte_count: int) -> float:
        return byte_count / self._bytes_per_second

    def record_request(self, byte_count: int, seconds: float) -> None:
        """Assume half of the rate that a request had. One that timed out had at most this rate."""
        if byte_count >= MIN_SAMPLE_BYTES and seconds > 0:
            rate = max(byte_count / seconds / 2, MIN_BYTES_PER_SECOND)
            self._bytes_per_second = min(rate, MAX_BYTES_PER_SECOND)
