"""Keeps the markers in a caller's `cursors` no further than the events that the caller has stored.

A marker is a cursor for one circle. Its id has digits of its realm's id, zeros, and digits of its
circle's id.
"""

import re
from collections.abc import Mapping, MutableMapping

MARKER_PREFIX_LENGTH, MARKER_ZEROS = 24, "0" * 16
MARKER_PATTERN = re.compile("(?!0{24}).{24}0{16}(?!0{24})")
# The marker of a circle that has been sent as far as its realm.
CURRENT_MARKER = "0.0"
# An id with these digits instead of the zeros holds a pending change: `MARKER/GROUP`, with an empty
# `MARKER` for a deletion. `GROUP` tells it from older ones, which a caller's store may have kept.
PENDING_DIGITS = "0" * 15 + "1"
# The id that ends with these holds `CURSOR/GROUP`. That group's changes are valid only if the
# caller has stored `CURSOR`, which is of the realm's last yielded event.
CONDITION_SUFFIX = PENDING_DIGITS + "0" * 24
# The most leading zeros that either number of a cursor gets.
MAX_PADDING = 31


def replace_digits(marker_id: str, digits: str) -> str:
    end = MARKER_PREFIX_LENGTH + len(digits)
    return marker_id[:MARKER_PREFIX_LENGTH] + digits + marker_id[end:]


def is_pending_id(key: str) -> bool:
    return key.startswith(PENDING_DIGITS, MARKER_PREFIX_LENGTH)


class StoredMarkers:
    def __init__(self, cursors: Mapping[str, str]) -> None:
        self.cursors = cursors if isinstance(cursors, MutableMapping) else dict(cursors)
        # By the prefix of a realm's id: the realm and cursor of its last yielded event, and the
        # group of changes that waits until the caller has stored that cursor.
        self._last_events: dict[str, tuple[str, str]] = {}
        self._changes: dict[str, tuple[str, dict[str, str | None]]] = {}
        pending = {key: self.cursors.pop(key) for key in list(filter(is_pending_id, cursors))}
        realm_cursors = {
            key[:MARKER_PREFIX_LENGTH]: cursor
            for key, cursor in self.cursors.items()
            if not MARKER_PATTERN.match(key)
        }
        for key, change in pending.items():
            prefix, (marker, _, group) = key[:MARKER_PREFIX_LENGTH], change.partition("/")
            condition = pending.get(prefix + CONDITION_SUFFIX)
            is_valid = condition == f"{realm_cursors.get(prefix)}/{group}"
            if is_valid and not key.endswith(CONDITION_SUFFIX):
                self._store_marker(replace_digits(key, MARKER_ZEROS), marker or None)
        self._has_loaded_markers = any(map(MARKER_PATTERN.match, self.cursors))
        self._padding_index = -1

    def set_marker(self, marker_id: str, cursor: str | None) -> None:
        prefix = marker_id[:MARKER_PREFIX_LENGTH]
        self._store_changes(prefix)
        realm, last_cursor = self._last_events.get(prefix, (None, ""))
        if realm is None or self.cursors.get(realm) == last_cursor:
            return self._store_marker(marker_id, cursor)
        # A removal from a circle is valid with any earlier cursor of the realm. The root circle's
        # marker is not, since the realm continues no earlier than it.
        is_root = marker_id == prefix + MARKER_ZEROS + prefix
        if cursor and not is_root and self.cursors.get(marker_id) == CURRENT_MARKER:
            self._store_marker(marker_id, cursor)
        self._add_change(marker_id, cursor, last_cursor)

    def record_event(self, realm: str, cursor: str) -> None:
        """Call it before an event is yielded."""
        prefix = realm[:MARKER_PREFIX_LENGTH]
        self._store_changes(prefix)
        # A repeated event's cursor can be stored already, which says nothing of earlier events.
        last_cursor = "" if self.cursors.get(realm) == cursor else cursor
        self._last_events[prefix] = realm, last_cursor
        if prefix in self._changes:
            self.cursors[prefix + CONDITION_SUFFIX] = f"{last_cursor}/{self._changes[prefix][0]}"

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
        self._add_change(marker_id, marker, self._last_events[prefix][1])
        return cursor

    def _pad_cursor(self, cursor: str) -> str:
        self._padding_index = (self._padding_index + 1) % MAX_PADDING**2
        commit_zeros, index_zeros = divmod(self._padding_index, MAX_PADDING)
        return "0" * commit_zeros + cursor.replace(".", ".0" + "0" * index_zeros)

    def _add_change(self, marker_id: str, cursor: str | None, last_cursor: str) -> None:
        prefix = marker_id[:MARKER_PREFIX_LENGTH]
        group, changes = self._changes.setdefault(prefix, (last_cursor, {}))
        changes[marker_id] = cursor
        self.cursors[prefix + CONDITION_SUFFIX] = f"{last_cursor}/{group}"
        self.cursors[replace_digits(marker_id, PENDING_DIGITS)] = f"{cursor or ''}/{group}"

    def _store_changes(self, prefix: str) -> None:
        if prefix not in self._changes:
            return
        realm, last_cursor = self._last_events[prefix]
        if self.cursors.get(realm) != last_cursor:
            return
        for marker_id, cursor in self._changes.pop(prefix)[1].items():
            self._store_marker(marker_id, cursor)
            self.cursors.pop(replace_digits(marker_id, PENDING_DIGITS), None)
        self.cursors.pop(prefix + CONDITION_SUFFIX, None)

    def _store_marker(self, marker_id: str, cursor: str | None) -> None:
        if cursor is None:
            self.cursors.pop(marker_id, None)
        else:
            self.cursors[marker_id] = cursor
