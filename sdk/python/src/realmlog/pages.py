"""Pages of events, in either direction and with filters."""

from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any

from .errors import RealmlogError
from .stored_markers import get_event_cursor
from .types import Event, EventPage, parse_event

if TYPE_CHECKING:
    from .session import RealmSession

MAX_PAGE_ITEMS = 10_000


def encode_time_bound(name: str, time: int | datetime | None) -> int | None:
    """Convert an aware datetime to milliseconds since the Unix epoch."""
    if not isinstance(time, datetime):
        return time
    if time.utcoffset() is None:
        raise RealmlogError("invalid_request", f"`{name}` is a naive datetime; set its tzinfo")
    return max((time - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1), 0)


async def fetch_events(
    session: "RealmSession", limit: int, *, newest_first: bool, **query: Any
) -> EventPage:
    """Join the node's pages, which can be short, until there are `limit` events or no more."""
    events: list[Event] = []
    query |= {name: get_event_cursor(query.get(name)) for name in ("after", "before")}
    query["order"] = "newest" if newest_first else "oldest"
    while True:
        page_limit = min(limit - len(events), MAX_PAGE_ITEMS)
        page = await session.fetch_json("/events", limit=page_limit, **query)
        events += map(parse_event, page["events"])
        if len(events) >= limit or not page["has_more"]:
            return EventPage(events, page["cursor"], page["has_more"])
        query["before" if newest_first else "after"] = page["cursor"]
