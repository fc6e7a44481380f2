"""Converts between commit numbers and the tokens of a realm that has lost history."""

from typing import NamedTuple

from .errors import RealmlogError
from .protocol import MAX_ENTRIES_PER_COMMIT
from .types import Head

# A token that lies this far beyond the head has the offset of another generation.
MAX_COMMIT_DISTANCE = 500_000


class Generation(NamedTuple):
    """Cursors, `min_commit` and versions add `offset` to the commits from `first_commit` on."""

    first_commit: int = 0
    offset: int = 0

    @classmethod
    def from_head(cls, head: Head) -> "Generation":
        fields = head.get("generation")
        return cls(fields["first_commit"], fields["offset"]) if fields else cls()

    def encode_commit(self, number: int) -> int:
        return number if number < self.first_commit else number + self.offset

    def is_lost(self, token: int) -> bool:
        return self.first_commit <= token < self.first_commit + self.offset

    def is_replaced(self, token: int, head_number: int) -> bool:
        """Return whether `token` is of the lost history, or of an earlier generation."""
        distance = token - self.offset - head_number
        return self.is_lost(token) or (self.offset > 0 and distance >= MAX_COMMIT_DISTANCE)

    def decode_version(self, token: int, head_number: int) -> int:
        """Return the version that events and proofs hold for `token`."""
        commit = token // MAX_ENTRIES_PER_COMMIT
        if not self.offset or commit < self.first_commit:
            return token
        if self.is_replaced(commit, head_number):
            message = f"version {token} is of a lost history; read the record again"
            raise RealmlogError("invalid_cursor", message)
        return token - self.offset * MAX_ENTRIES_PER_COMMIT


def compute_cursor(head: Head) -> str:
    """Return the cursor after which the next commit begins."""
    return f"{compute_min_commit(head)}.{MAX_ENTRIES_PER_COMMIT - 1}"


def compute_min_commit(head: Head) -> int:
    """Return the `min_commit` with which a later read reflects `head`."""
    return Generation.from_head(head).encode_commit(head["commit_number"])
