"""Pages of events, in either direction and with filters."""

from typing import Any

from .session import RealmSession
from .types import Event, EventPage, parse_event

MAX_PAGE_ITEMS = 10_000


async def fetch_events(
    session: RealmSession, limit: int, *, newest_first: bool, **query: Any
) -> EventPage:
    """Join the node's pages, which can be short, until there are `limit` events or no more."""
    events: list[Event] = []
    query["order"] = "newest" if newest_first else "oldest"
    while True:
        page_limit = min(limit - len(events), MAX_PAGE_ITEMS)
        page = await session.fetch_json("/events", limit=page_limit, **query)
        events += map(parse_event, page["events"])
        if len(events) >= limit or not page["has_more"]:
            return EventPage(events, page["cursor"], page["has_more"])
        query["before" if newest_first else "after"] = page["cursor"]
