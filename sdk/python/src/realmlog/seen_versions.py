"""The record versions that a client has read or claimed, which a later write expects."""

from collections import OrderedDict
from typing import TypeVar

from .types import ExpectedVersion

MAX_ENTRIES = 262_144

RecordId = tuple[str, str]
"""A circle id and a key."""
Entry = TypeVar("Entry")


def store_entry(entries: OrderedDict[RecordId, Entry], record: RecordId, entry: Entry) -> None:
    entries[record] = entry
    entries.move_to_end(record)
    if len(entries) > MAX_ENTRIES:
        entries.popitem(last=False)


class SeenVersions:
    """A claim outranks later reads, which would let a late result overwrite another."""

    def __init__(self) -> None:
        self._claims: OrderedDict[RecordId, ExpectedVersion] = OrderedDict()
        self._reads: OrderedDict[RecordId, ExpectedVersion] = OrderedDict()
        # The first and last version of a claim that only this client's extensions have changed.
        self._extensions: OrderedDict[RecordId, tuple[int, int]] = OrderedDict()

    def get_extended_version(self, record: RecordId, version: int) -> int:
        """Return the version to which this client has extended the claim with `version`."""
        first, last = self._extensions.get(record, (version, version))
        return last if first <= version <= last else version

    def observe_extension(self, record: RecordId, previous: int, version: int) -> None:
        first, last = self._extensions.get(record, (previous, previous))
        store_entry(self._extensions, record, (first if last == previous else previous, version))

    def get_expected(self, record: RecordId) -> ExpectedVersion:
        return self._claims.get(record, self._reads.get(record, "any"))

    def observe_read(self, record: RecordId, version: ExpectedVersion) -> None:
        store_entry(self._reads, record, version)

    def observe_write(self, record: RecordId, version: ExpectedVersion, *, is_held: bool) -> None:
        """A record that was never read or claimed stays unconditional."""
        if is_held:
            store_entry(self._claims, record, version)
            return
        self._extensions.pop(record, None)
        if self._claims.pop(record, None) is not None or record in self._reads:
            store_entry(self._reads, record, version)

    def observe_conflict(self, record: RecordId, expected: ExpectedVersion) -> None:
        """Keep a lost claim's version, so that a repeated write fails too, until the next read."""
        if self._claims.get(record) == expected:
            store_entry(self._reads, record, self._claims.pop(record))
