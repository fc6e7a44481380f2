"""Keeps the markers in a caller's `cursors` no further than the events that the caller has stored.

A marker is a cursor for one circle. Its id has digits of its realm's id, zeros, and digits of its
circle's id.
"""

import re
from collections.abc import Mapping, MutableMapping

MARKER_PREFIX_LENGTH, MARKER_ZEROS = 24, "0" * 16
MARKER_PATTERN = re.compile("(?!0{24}).{24}0{16}(?!0{24})")
# An id with these digits instead of the zeros holds the marker of a yielded backlog event. It is
# valid only if the caller has stored that event's cursor as the realm's. If that cursor differs
# from the marker, it follows the marker after a slash.
PENDING_DIGITS = "0" * 15 + "1"
# The most leading zeros that either number of a cursor gets.
MAX_PADDING = 31


def replace_digits(marker_id: str, digits: str) -> str:
    end = MARKER_PREFIX_LENGTH + len(digits)
    return marker_id[:MARKER_PREFIX_LENGTH] + digits + marker_id[end:]


class StoredMarkers:
    def __init__(self, cursors: Mapping[str, str]) -> None:
        self.cursors = cursors if isinstance(cursors, MutableMapping) else dict(cursors)
        # By the prefix of a realm's id: the realm and cursor of its last yielded event, and the
        # changes that wait until the caller has stored that cursor.
        self._last_events: dict[str, tuple[str, str]] = {}
        self._changes: dict[str, dict[str, str | None]] = {}
        for key in [key for key in cursors if key.startswith(PENDING_DIGITS, MARKER_PREFIX_LENGTH)]:
            marker, _, cursor = self.cursors.pop(key).partition("/")
            prefix = key[:MARKER_PREFIX_LENGTH]
            realms = (
                it for it in cursors if it.startswith(prefix) and not MARKER_PATTERN.match(it)
            )
            if any(realm != key and cursors[realm] == (cursor or marker) for realm in realms):
                self.cursors[replace_digits(key, MARKER_ZEROS)] = marker
        self._has_loaded_markers = any(map(MARKER_PATTERN.match, self.cursors))
        self._padding_index = -1

    def set_marker(self, marker_id: str, cursor: str | None) -> None:
        prefix = marker_id[:MARKER_PREFIX_LENGTH]
        self._changes.setdefault(prefix, {})[marker_id] = cursor
        self._store_changes(prefix)

    def record_event(self, realm: str, cursor: str) -> None:
        """Call it before an event is yielded."""
        prefix = realm[:MARKER_PREFIX_LENGTH]
        self._store_changes(prefix)
        self._last_events[prefix] = realm, cursor

    def record_backlog_event(
        self, realm: str, marker_id: str, marker: str, position: str | None
    ) -> str:
        """Like `record_event`, for the event at `marker`. Return the cursor to yield it with.

        A caller that has passed no marker may store none, so it gets the realm's `position`.
        Leading zeros make that differ from recent cursors, to show whether it has been stored.
        """
        prefix, cursor = realm[:MARKER_PREFIX_LENGTH], marker
        if position is not None and not self._has_loaded_markers:
            cursor = self._pad_cursor(position)
            if cursor == self.cursors.get(realm):
                cursor = self._pad_cursor(position)
        self.record_event(realm, cursor)
        if prefix not in self._changes:
            pending = marker if cursor == marker else f"{marker}/{cursor}"
            self.cursors[replace_digits(marker_id, PENDING_DIGITS)] = pending
        return cursor

    def _pad_cursor(self, cursor: str) -> str:
        self._padding_index = (self._padding_index + 1) % MAX_PADDING**2
        commit_zeros, index_zeros = divmod(self._padding_index, MAX_PADDING)
        return "0" * commit_zeros + cursor.replace(".", ".0" + "0" * index_zeros)

    def _store_changes(self, prefix: str) -> None:
        if prefix not in self._changes:
            return
        realm, last_cursor = self._last_events.get(prefix, (None, None))
        is_stored = realm is None or self.cursors.get(realm) == last_cursor
        for marker_id, cursor in (self._changes.pop(prefix) if is_stored else {}).items():
            self.cursors.pop(replace_digits(marker_id, PENDING_DIGITS), None)
            if cursor is None:
                self.cursors.pop(marker_id, None)
            else:
                self.cursors[marker_id] = cursor
