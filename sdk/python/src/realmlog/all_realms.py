"""One stream of the events of all of a reader's realms, which resumes with no gap or repeat."""

import json
from collections.abc import AsyncGenerator, Callable, Mapping
from contextlib import aclosing
from functools import partial

from .connection import Connection, Request
from .protocol import Fields
from .session import RealmSession
from .signer import Signer
from .stored_markers import MARKER_PATTERN, MARKER_PREFIX_LENGTH, MARKER_ZEROS, StoredMarkers
from .subscription import StalenessTracker, follow_messages
from .types import Event, StaleReason, parse_event

# A stream forgets the positions of earlier realms that the reader has left.
MAX_LEFT_REALMS = 4096

RealmStaleHandler = Callable[[str | None, StaleReason | None], object]


async def follow_all_realms(
    connection: Connection,
    signer: Signer,
    get_session: Callable[[str], RealmSession],
    cursors: Mapping[str, str],
    on_stale: RealmStaleHandler | None,
) -> AsyncGenerator[tuple[str, Event], None]:
    stored = StoredMarkers(cursors)
    positions: dict[str, Fields] = {
        key: {"after": it} for key, it in stored.start_positions.items()
    }
    trackers: dict[str | None, StalenessTracker] = {}
    # The realms whose last stale reason is `access_ended`, oldest first.
    left_realms: dict[str, None] = {}

    def set_reason(realm: str | None, reason: StaleReason | None) -> None:
        if realm not in trackers:
            subject = "all realms" if realm is None else f"realm {realm}"
            trackers[realm] = StalenessTracker(subject, on_stale and partial(on_stale, realm))
        trackers[realm].set_reason(reason)

    def set_marker(marker_id: str, cursor: str | None) -> None:
        stored.set_marker(marker_id, cursor)
        if cursor is None:
            positions.pop(marker_id, None)
        else:
            positions[marker_id] = {"after": cursor}

    def update_left_realms(realm: str, reason: StaleReason | None) -> None:
        left_realms.pop(realm, None)
        if reason == "access_ended":
            left_realms[realm] = None
        if len(left_realms) > MAX_LEFT_REALMS:
            oldest_realm = next(iter(left_realms))
            del left_realms[oldest_realm], positions[oldest_realm], trackers[oldest_realm]
            prefix = oldest_realm[:MARKER_PREFIX_LENGTH] + MARKER_ZEROS
            ids = [key for key in positions if key.startswith(prefix)]
            for marker_id in filter(MARKER_PATTERN.match, ids):
                set_marker(marker_id, None)

    def create_request() -> Request:
        return Request("/v1/subscription", {}, {"realms": positions}, signer.get_authorization())

    async with aclosing(follow_messages(connection, signer, create_request)) as messages:
        async for name, data in messages:
            set_reason(None, "reconnecting" if name is None else None)
            if name == b"event":
                view = json.loads(data)
                positions.setdefault(view["realm"], {})["after"] = view["cursor"]
                get_session(view["realm"]).observe_cursor(view["cursor"])
                stored.record_event(view["realm"], view["cursor"])
                yield view["realm"], parse_event(view)
            elif name == b"backlog":
                view = json.loads(data)
                realm, marker = view["realm"], view["cursor"]
                position = positions.get(realm, {}).get("after") or "0.0"
                positions[view["marker"]] = {"after": marker}
                cursor = stored.record_backlog_event(realm, view["marker"], marker, position)
                yield realm, parse_event({**view, "cursor": cursor})
            elif name == b"markers":
                for marker_id, cursor in json.loads(data).items():
                    set_marker(marker_id, cursor)
            elif name == b"progress":
                progress = json.loads(data)
                realm = progress["realm"]
                # A node of release 0.3.0 takes a marker for a realm.
                if MARKER_PATTERN.match(realm):
                    continue
                positions[realm] = {
                    "after": progress["cursor"],
                    "min_commit": progress["min_commit"],
                }
                get_session(realm).raise_min_commit(progress["min_commit"])
                set_reason(realm, progress["stale_reason"])
                update_left_realms(realm, progress["stale_reason"])
