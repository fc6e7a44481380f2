"""Record reads: proven lookups, listings and list-then-watch."""

import base64
import sys
from collections.abc import AsyncGenerator
from contextlib import aclosing

from .errors import InvalidResponseError, convert_parse_errors
from .generation import Generation, compute_cursor
from .pages import MAX_PAGE_ITEMS
from .proofs import verify_state_value
from .protocol import (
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
from .types import Record, parse_content


def parse_record(key: str, view: Fields) -> Record:
    hold_until = view["hold"] and view["hold"]["until"]
    return Record(key, parse_content(view["value"]), view["version"], hold_until)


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
    record's page, and the token that continues the listing.
    """
    records: dict[str, Record] = {}
    is_at_start = True
    while True:
        page_limit = min(limit - len(records), MAX_PAGE_ITEMS)
        path = f"/circles/{circle}/records"
        page = await session.fetch_json(path, prefix=prefix, after=after, limit=page_limit)
        session.seen_versions.observe_listing(circle, prefix)
        # An empty page repeats its position. A page of records without keys has passed all keys.
        if is_at_start:
            cursor, is_at_start = compute_cursor(page["head"]), not page["records"]
        for view in page["records"]:
            if view["key"] is not None:
                records[view["hashed_key"]] = parse_record(view["key"], view)
                session.seen_versions.observe_read((circle, view["key"]))
        after = page["next"]
        if after is None or len(records) >= limit:
            return records, cursor, after


async def follow_records(
    session: RealmSession, circle: str, prefix: str, on_stale: StaleHandler | None
) -> AsyncGenerator[Record, None]:
    listed, cursor, _ = await fetch_records(session, circle, prefix)
    # Later pages can already reflect events after `cursor`, and a deletion need not name its key.
    known = {hashed_key: (record.key, record.version) for hashed_key, record in listed.items()}
    while listed:
        yield listed.popitem()[1]
    async with aclosing(follow_events(session, circle, cursor, on_stale)) as events:
        async for event in events:
            action = event.action
            is_deleted = action["type"] == "record.delete"
            if action["type"] != "record.put" and not is_deleted:
                continue
            key, known_version = known.get(action["key"], (event.key, -1))
            version = compute_record_version(event.cursor)
            if key is None or not key.startswith(prefix) or version <= known_version:
                continue
            session.seen_versions.observe_read((circle, key))
            if is_deleted:
                known.pop(action["key"], None)
                yield Record(key, None, version, is_deleted=True)
            else:
                known[action["key"]] = key, version
                yield Record(key, event.content, version, action["hold_until"])
