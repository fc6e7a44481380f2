"""The records that a client has read or claimed, and the claims that it has extended."""

from collections import OrderedDict
from typing import Literal

from .errors import RealmlogError
from .generation import Generation
from .protocol import MAX_ENTRIES_PER_COMMIT

MAX_ENTRIES = 262_144

RecordId = tuple[str, str]
"""A circle id and a key."""


class SeenVersions:
    """Any task can use a client, so it cannot know which of its reads a write follows."""

    def __init__(self) -> None:
        # `None` once there are more than `MAX_ENTRIES`: every record then counts as read.
        self._read_records: set[RecordId] | None = set()
        self._open_tasks: set[RecordId] = set()
        # The oldest are forgotten, so that a worker's other writes keep their default.
        self._completed_tasks: OrderedDict[RecordId, None] = OrderedDict()
        self._listed_prefixes: set[RecordId] = set()
        self._prefix_lengths: set[int] = set()
        # The first and last version of a claim that only this client's extensions have changed.
        self._extensions: OrderedDict[RecordId, tuple[int, int]] = OrderedDict()
        self._generation = Generation()
        self._predecessors: list[SeenVersions] = []
        self._original_ids: dict[str, list[str]] = {}

    def observe_originals(
        self, predecessors: list["SeenVersions"], original_ids: dict[str, list[str]]
    ) -> None:
        """Count the reads of the circles that a successor realm's circles continue."""
        self._predecessors = predecessors
        self._original_ids.update(original_ids)

    def get_extended_version(self, record: RecordId, version: int) -> int:
        """Return the version to which this client has extended the claim with `version`."""
        first, last = self._extensions.get(record, (version, version))
        is_lost = self._generation.is_lost(version // MAX_ENTRIES_PER_COMMIT)
        return last if first <= version <= last and not is_lost else version

    def observe_extension(self, record: RecordId, previous: int, version: int) -> None:
        first, last = self._extensions.pop(record, (previous, previous))
        self._extensions[record] = first if last == previous else previous, version
        if len(self._extensions) > MAX_ENTRIES:
            self._extensions.popitem(last=False)

    def observe_generation(self, generation: Generation) -> None:
        """Forget the extensions that the recovery which started `generation` has lost."""
        self._generation = generation
        for record, (_, last) in list(self._extensions.items()):
            if last // MAX_ENTRIES_PER_COMMIT >= generation.first_commit:
                del self._extensions[record]

    def select_default_version(self, record: RecordId) -> Literal["any", "absent"]:
        """Return what a write without an expected version expects. Fail if that is unknown."""
        is_task = record in self._open_tasks or record in self._completed_tasks
        if self._read_records is None or record in self._read_records or is_task:
            message = (
                f"this client may have read or claimed record {record[1]!r}; use update_record, "
                'or pass expected: the version that you read, "absent", or "any" to overwrite'
            )
            raise RealmlogError("invalid_request", message)
        circle, key = record
        prefixes = ((circle, key[:length]) for length in self._prefix_lengths)
        original_versions = [
            predecessor.select_default_version((original, key))
            for original in self._original_ids.get(circle, ())
            for predecessor in self._predecessors
        ]
        is_listed = "absent" in original_versions or not self._listed_prefixes.isdisjoint(prefixes)
        return "absent" if is_listed else "any"

    def observe_listing(self, circle: str, prefix: str) -> None:
        """A listing also shows which keys are absent."""
        if len(self._listed_prefixes) == MAX_ENTRIES:
            self._read_records = None
        else:
            self._listed_prefixes.add((circle, prefix))
            self._prefix_lengths.add(len(prefix))

    def observe_read(self, record: RecordId) -> None:
        if self._read_records is not None:
            self._read_records.add(record)
            if len(self._read_records) > MAX_ENTRIES:
                self._read_records = None

    def observe_task_claim(self, record: RecordId) -> None:
        if len(self._open_tasks) == MAX_ENTRIES:
            self._read_records = None
        else:
            self._open_tasks.add(record)

    def observe_task_completion(self, record: RecordId) -> None:
        self._open_tasks.discard(record)
        self._completed_tasks[record] = None
        self._completed_tasks.move_to_end(record)
        if len(self._completed_tasks) > MAX_ENTRIES:
            self._completed_tasks.popitem(last=False)

    def observe_write(self, record: RecordId, *, is_held: bool) -> None:
        if is_held:
            self.observe_read(record)
        else:
            self._extensions.pop(record, None)
