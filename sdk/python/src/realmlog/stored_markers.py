"""Keeps markers in a caller's `cursors`, so that a stream can resume after any yielded event.

A marker is a cursor for one circle. Its id has digits of its realm's id, zeros, and digits of its
circle's id. Each realm has a log of the marker changes that follow the caller's stored cursor. The
next stream applies those that precede the event after the cursor that is stored by then.
"""

import json
import re
from collections.abc import Mapping, MutableMapping
from dataclasses import dataclass, field

MARKER_PREFIX_LENGTH, MARKER_ZEROS = 24, "0" * 16
MARKER_PATTERN = re.compile("(?!0{24}).{24}0{16}(?!0{24})")
# The id of a realm's log has these digits after the realm's prefix.
LOG_ID_SUFFIX = "0" * 15 + "1" + "0" * 24
# The event's own cursor, the realm's position, the event's number among the realm's backlog
# events, and the circle's digits of the marker's id.
BACKLOG_CURSOR_PATTERN = re.compile(r"(\d+\.\d+)\.(\d+\.\d+)\.(\d+)\.([0-9a-f]{24})")


def get_event_cursor(cursor: str | None) -> str | None:
    """Return the part of `cursor` that names its event."""
    match = BACKLOG_CURSOR_PATTERN.fullmatch(cursor) if isinstance(cursor, str) else None
    return match[1] if match else cursor


def compute_stream_order(cursor: str | None) -> tuple[int, ...]:
    """Return a key that sorts one realm's cursors in the order in which they are yielded."""
    if match := BACKLOG_CURSOR_PATTERN.fullmatch(cursor or ""):
        cursor = f"{match[2]}.{match[3]}"
    return tuple(map(int, re.findall(r"\d+", cursor or "")))


@dataclass(slots=True)
class RealmLog:
    realm: str
    # Of the last yielded event.
    last_cursor: str | None = None
    backlog_count: int = 0
    # The id and marker of that event, if it is a backlog's and `changes` lacks them. Its cursor has
    # them, so a backlog needs only one change.
    backlog_marker: tuple[str, str] | None = None
    # The cursor of the preceding event, a marker's id, and its value or None for a deletion.
    changes: list[tuple[str | None, str, str | None]] = field(default_factory=list)


class StoredMarkers:
    def __init__(self, cursors: Mapping[str, str]) -> None:
        self._cursors = cursors if isinstance(cursors, MutableMapping) else dict(cursors)
        # By the prefix of a realm's id.
        self._logs: dict[str, RealmLog] = {}
        realm_positions = {}
        for realm in [key for key in cursors if not MARKER_PATTERN.match(key)]:
            if not realm.endswith(LOG_ID_SUFFIX):
                realm_positions[realm] = self._load_realm(realm)
        # The remaining changes follow events that this stream yields again.
        for log_id in [key for key in cursors if key.endswith(LOG_ID_SUFFIX)]:
            self._cursors[log_id] = "[]"
        markers = {key: it for key, it in self._cursors.items() if MARKER_PATTERN.match(key)}
        self.start_positions = markers | realm_positions

    def _load_realm(self, realm: str) -> str:
        """Return the position from which `realm` continues."""
        prefix, cursor = realm[:MARKER_PREFIX_LENGTH], self._cursors[realm]
        log = self._logs[prefix] = RealmLog(realm, cursor)
        log.changes = json.loads(self._cursors.get(prefix + LOG_ID_SUFFIX, "[]"))
        self._apply_changes(log)
        log.changes.clear()
        if not (match := BACKLOG_CURSOR_PATTERN.fullmatch(cursor or "")):
            return cursor
        self._cursors[prefix + MARKER_ZEROS + match[4]], log.backlog_count = match[1], int(match[3])
        return match[2]

    def set_marker(self, marker_id: str, marker: str | None) -> None:
        if log := self._logs.get(marker_id[:MARKER_PREFIX_LENGTH]):
            self._end_backlog(log)
            log.changes.append((log.last_cursor, marker_id, marker))
            self._apply_changes(log)
            self._store_log(log)
        else:
            self._store_marker(marker_id, marker)

    def record_event(self, realm: str, cursor: str) -> None:
        """Call it before an event is yielded."""
        log = self._get_log(realm)
        if self._end_backlog(log) | self._apply_changes(log):
            self._store_log(log)
        log.last_cursor = cursor

    def record_backlog_event(self, realm: str, marker_id: str, marker: str, position: str) -> str:
        """Like `record_event`, for the event at `marker`. Return the cursor to yield it with."""
        log = self._get_log(realm)
        if log.backlog_marker and log.backlog_marker[0] == marker_id:
            log.backlog_marker = None
        log.backlog_count += 1
        cursor = f"{marker}.{position}.{log.backlog_count}.{marker_id[-MARKER_PREFIX_LENGTH:]}"
        self.record_event(realm, cursor)
        log.backlog_marker = marker_id, marker
        return cursor

    def _get_log(self, realm: str) -> RealmLog:
        prefix = realm[:MARKER_PREFIX_LENGTH]
        return self._logs.get(prefix) or self._logs.setdefault(prefix, RealmLog(realm))

    def _end_backlog(self, log: RealmLog) -> bool:
        """Return whether it has added a change."""
        if not log.backlog_marker:
            return False
        log.changes.append((log.last_cursor, *log.backlog_marker))
        log.backlog_marker = None
        return True

    def _apply_changes(self, log: RealmLog) -> bool:
        """Apply and remove the changes that the stored cursor has reached. Return whether any."""
        if not log.changes:
            return False
        stored_order, count = compute_stream_order(self._cursors.get(log.realm)), 0
        for cursor, marker_id, marker in log.changes:
            if compute_stream_order(cursor) > stored_order:
                break
            self._store_marker(marker_id, marker)
            count += 1
        del log.changes[:count]
        return count > 0

    def _store_log(self, log: RealmLog) -> None:
        log_id = log.realm[:MARKER_PREFIX_LENGTH] + LOG_ID_SUFFIX
        # An empty log is not deleted, because a caller's store may only overwrite keys.
        if log.changes or log_id in self._cursors:
            self._cursors[log_id] = json.dumps(log.changes)

    def _store_marker(self, marker_id: str, marker: str | None) -> None:
        if marker is None:
            self._cursors.pop(marker_id, None)
        else:
            self._cursors[marker_id] = marker
