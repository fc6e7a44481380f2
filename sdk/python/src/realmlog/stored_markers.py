"""Keeps the markers in a caller's `cursors` no further than the events that the caller has stored.

A marker is a cursor for one circle. Its id has digits of its realm's id, zeros, and digits of its
circle's id.
"""

import re
from collections.abc import Mapping, MutableMapping

MARKER_PREFIX_LENGTH, MARKER_ZEROS = 24, "0" * 16
MARKER_PATTERN = re.compile("(?!0{24}).{24}0{16}(?!0{24})")
# An id with these digits instead of the zeros holds the marker of a yielded backlog event. It is
# valid only if the caller has stored that event's cursor as the realm's.
PENDING_DIGITS = "0" * 15 + "1"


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
            cursor, prefix = self.cursors.pop(key), key[:MARKER_PREFIX_LENGTH]
            realms = (
                it for it in cursors if it.startswith(prefix) and not MARKER_PATTERN.match(it)
            )
            if any(realm != key and cursors[realm] == cursor for realm in realms):
                self.cursors[replace_digits(key, MARKER_ZEROS)] = cursor

    def set_marker(self, marker_id: str, cursor: str | None) -> None:
        prefix = marker_id[:MARKER_PREFIX_LENGTH]
        self._changes.setdefault(prefix, {})[marker_id] = cursor
        self._store_changes(prefix)

    def record_event(self, realm: str, cursor: str, marker_id: str | None = None) -> None:
        """Call it before an event is yielded. A backlog event has a `marker_id`."""
        prefix = realm[:MARKER_PREFIX_LENGTH]
        self._store_changes(prefix)
        if marker_id and prefix not in self._changes:
            self.cursors[replace_digits(marker_id, PENDING_DIGITS)] = cursor
        self._last_events[prefix] = realm, cursor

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
