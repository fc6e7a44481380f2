"""Record reads: proven lookups, listings and list-then-watch."""

import base64
import sys
from collections.abc import AsyncGenerator
from contextlib import aclosing

from .backoff import Backoff
from .errors import InvalidResponseError, RealmlogError, convert_parse_errors
from .generation import Generation, compute_cursor
from .pages import MAX_PAGE_ITEMS
from .proofs import verify_state_value
from .protocol import (
    MAX_ENTRIES_PER_COMMIT,
    RECORD_BODY,
    RECORD_STATE,
    RECORD_STATE_TAG,
    STATE_PROOF,
    Fields,
    compute_body_digest,
    compute_record_version,
)
from .session import RealmSession
from .subscription import StaleHandler, follow_events
from .types import Event, Record, parse_content, parse_event


def parse_record_fields(view: Fields) -> Fields:
    names = ("author", "event_id", "origin", "protection", "reservation")
    fields = {name: view.get(name) for name in names}
    return fields | {
        "value": parse_content(view["value"]),
        "version": view["version"],
        "hold_until": view["hold"] and view["hold"]["until"],
        "attempt_count": view["task"]["attempt_count"] if "task" in view else 0,
    }


def parse_record(key: str, view: Fields) -> Record:
    return Record(key, **parse_record_fields(view))


def verify_record_body(record: Record, view: Fields) -> None:
    if record.value is not None:
        content = RECORD_BODY.encode({"key": record.key, "value": record.value})
        if compute_body_digest({"salt": view["salt"], "content": content}) != view["body_digest"]:
            raise InvalidResponseError(f"the value of record {record.key!r} has another digest")


async def fetch_record(
    session: RealmSession, circle: str, key: str, hashed_key: str
) -> Record | None:
    min_commit = session.min_commit or 0
    response = await session.fetch_json(f"/circles/{circle}/record", key=key, proof="true")
    generation = Generation.from_head(response["head"])
    view, record, state_value = response["record"], None, None
    with convert_parse_errors(f"the state proof of record {key!r}"):
        if view is not None:
            record = parse_record(key, view)
            verify_record_body(record, view)
            version = generation.decode_version(view["version"], response["head"]["commit_number"])
            state_value = RECORD_STATE_TAG + RECORD_STATE.encode({**view, "version": version})
        proof = STATE_PROOF.decode(base64.b64decode(response["proof"]))
        state_key = RECORD_STATE_TAG + bytes.fromhex(circle + hashed_key)
        header = verify_state_value(proof, state_key, state_value)
    if generation.encode_commit(header["number"]) < min_commit:
        raise InvalidResponseError(f"proof at commit {header['number']} precedes {min_commit}")
    station = response["former_station"] or response["head"]["station"]
    await session.verify_commit(header, proof["certificate"], station)
    session.seen_versions.observe_read((circle, key))
    return record


async def fetch_records(
    session: RealmSession,
    circle: str,
    prefix: str,
    limit: int = sys.maxsize,
    after: str | None = None,
) -> tuple[dict[str, Record], str, str | None]:
    """Join pages until there are `limit` records or no more.

    Return the records by hashed key in key order, the cursor at the end of the commit of the first
    record's page, and the token that continues the listing. In a realm with transactions, the
    records reflect exactly the commit of the returned cursor.
    """
    records: dict[str, Record] = {}
    is_at_start, has_start, cursor, previous_cursor = True, after is None, "", ""
    indexing_timer: Backoff | None = None
    while True:
        page_limit = min(limit - len(records), MAX_PAGE_ITEMS)
        path = f"/circles/{circle}/records"
        page = await session.fetch_json(path, prefix=prefix, after=after, limit=page_limit)
        if page["records"] or page["next"] is None:
            indexing_timer = None
        elif (
            indexing_timer := indexing_timer or session.connection.start_backoff()
        ).has_timed_out():
            message = f"the node is still indexing circle {circle}, and another listing continues"
            raise RealmlogError("timeout", message)
        session.seen_versions.observe_listing(circle, prefix)
        page_cursor, has_transactions = compute_cursor(page["head"]), page.get("has_transactions")
        # An empty page repeats its position. A page of records without keys has passed all keys.
        if is_at_start:
            cursor = previous_cursor = page_cursor
            is_at_start = not page["records"]
        elif has_transactions and not has_start:
            # A token hides its key, so no change can be assigned to either side of it.
            if (await fetch_changes(session, circle, prefix, previous_cursor, page_cursor))[0]:
                return records, cursor, after
            previous_cursor = page_cursor
        for view in page["records"]:
            add_record(session, circle, records, view)
        after = page["next"]
        if after is None or len(records) >= limit:
            break
    if not (has_transactions and has_start) or page_cursor == cursor:
        return records, cursor, after
    last_key = None if after is None else next(reversed(records.values())).key
    changes, cursor = await fetch_changes(session, circle, prefix, cursor, page_cursor)
    for hashed_key, view in changes.items():
        records.pop(hashed_key, None)
        if view and (last_key is None or (view["key"] or "") <= last_key):
            add_record(session, circle, records, view)
    return dict(sorted(records.items(), key=lambda item: item[1].key)), cursor, after


def add_record(
    session: RealmSession, circle: str, records: dict[str, Record], view: Fields
) -> None:
    if view["key"] is not None:
        records[view["hashed_key"]] = parse_record(view["key"], view)
        session.seen_versions.observe_read((circle, view["key"]))


async def fetch_changes(
    session: RealmSession, circle: str, prefix: str, after: str, through: str
) -> tuple[dict[str, Fields | None], str]:
    """Return the last write of each hashed key between two cursors, and the end of that range.

    A deletion is `None`, and matches every `prefix`. The node can extend the range.
    """
    changes: dict[str, Fields | None] = {}
    position = None if after == through else after
    while position is not None:
        path = f"/circles/{circle}/record-changes"
        page = await session.fetch_json(path, prefix=prefix, after=position, through=through)
        changes |= {change["hashed_key"]: change["record"] for change in page["changes"]}
        if page.get("is_extended"):
            through = compute_cursor(page["head"])
        position = page["next"]
    return changes, through


async def follow_records(
    session: RealmSession, circle: str, prefix: str, on_stale: StaleHandler | None
) -> AsyncGenerator[Record, None]:
    listed, cursor, _ = await fetch_records(session, circle, prefix)
    # Later pages can already reflect events after `cursor`, and a deletion need not name its key.
    known = {hashed_key: (record.key, record.version) for hashed_key, record in listed.items()}
    while listed:
        yield listed.popitem()[1]
    changes: list[Record] = []
    async with aclosing(follow_events(session, circle, cursor, on_stale)) as events:
        async for event in events:
            record = convert_event(event, prefix, known)
            if record := record or await find_erased_record(session, event, known):
                session.seen_versions.observe_read((circle, record.key))
                changes.append(record)
            if not (event.transaction and event.transaction["has_more"]):
                for change in changes:
                    change.has_more = change is not changes[-1]
                    yield change
                changes.clear()


async def find_erased_record(
    session: RealmSession, event: Event, known: dict[str, tuple[str, int]]
) -> Record | None:
    """Return the record whose current value `event` erases: it is immutable or its realm closed."""
    if event.action["type"] != "message.redact" or not known:
        return None
    try:
        put = parse_event((await session.fetch_json(f"/events/{event.action['post']}"))["event"])
    except RealmlogError as error:
        if error.code in ("not_found", "unverified_absence", "not_circle_member"):
            return None
        raise
    if put.action["type"] != "record.put" or put.message_id != event.message_id:
        return None
    key, version = known.get(put.action["key"], ("", -1))
    if version != compute_record_version(put.cursor):
        return None
    # The redaction of a mutable value takes effect with the record's next write.
    if int(event.cursor.partition(".")[2]) < MAX_ENTRIES_PER_COMMIT:
        record = await fetch_record(session, put.circle, key, put.action["key"])
        return record if record and record.version == version and record.value is None else None
    hold_until = put.action["hold_until"]
    return Record(key, None, version, hold_until, author=put.author, event_id=put.event_id)


def convert_event(event: Event, prefix: str, known: dict[str, tuple[str, int]]) -> Record | None:
    """Return the new version that `event` writes under `prefix`, and update `known`."""
    action = event.action
    is_deleted = action["type"] == "record.delete"
    if action["type"] != "record.put" and not is_deleted:
        return None
    key, known_version = known.get(action["key"], (event.key, -1))
    version = compute_record_version(event.cursor)
    if key is None or not key.startswith(prefix) or version <= known_version:
        return None
    author, event_id = event.author, event.event_id
    if is_deleted:
        known.pop(action["key"], None)
        return Record(key, None, version, is_deleted=True, author=author, event_id=event_id)
    known[action["key"]] = key, version
    return Record(
        key, event.content, version, action["hold_until"], author=author, event_id=event_id
    )
