"""The results of a check other than success."""

from collections.abc import Iterator
from contextlib import contextmanager


class RejectionError(Exception):
    """A rule does not hold. `entry_index` is set if the rule is about one entry of a commit."""

    def __init__(self, code: str, entry_index: int | None = None) -> None:
        super().__init__(code, entry_index)
        self.code = code
        self.entry_index = entry_index


class UndecidedError(Exception):
    """There is no verdict, because evidence is missing or the rules version is unknown."""

    def __init__(self, code: str) -> None:
        super().__init__(code)
        self.code = code


def check_rule(condition: object, code: str) -> None:
    """Rejects with `code` unless `condition` is true."""
    if not condition:
        raise RejectionError(code)


@contextmanager
def override_code(code: str) -> Iterator[None]:
    """Reports each rejection inside the block as `code`."""
    try:
        yield
    except RejectionError as error:
        raise RejectionError(code) from error
