"""Adds a person to nested circles without opening the content of the circles above them."""

import asyncio
from collections.abc import Callable, Collection

from .circle import Circle
from .errors import RealmlogError, UnknownOutcomeError
from .protocol import Fields
from .session import RealmSession
from .submission import Draft
from .types import Identity, Role
from .writer import Writer

CONTENT_TYPES = {"message.post", "message.edit", "record.put"}


async def find_empty_commit(session: RealmSession, view: Fields) -> int | None:
    """Return a recent commit's number, or `None` if the circle has content or is unreadable."""
    if not view["readable"]:
        return None
    cursor = None
    while True:
        page = await session.fetch_json("/events", circle=view["id"], after=cursor)
        has_content = any(event["action"]["type"] in CONTENT_TYPES for event in page["events"])
        if has_content or not page["has_more"]:
            return None if has_content else int(page["head"]["commit_number"])
        cursor = page["cursor"]


def format_path(views: dict[str, Fields], view: Fields) -> str:
    name: str = view["name"] or view["id"]
    return f"{format_path(views, views[view['parent']])}/{name}" if view["parent"] else name


def has_error_code(result: object, code: str) -> bool:
    return isinstance(result, RealmlogError) and result.code == code


async def commit_additions(writer: Writer, additions: list[Draft]) -> list[str]:
    """Add a member in one commit, so that their streams pass over none of these circles."""

    async def commit_addition(draft: Draft) -> object:
        return await writer.enqueue_draft(draft)

    writes = map(commit_addition, additions)
    results = await asyncio.gather(*writes, return_exceptions=True)
    for result in results:
        if isinstance(result, UnknownOutcomeError):
            raise result
    added_ids: list[str] = []
    for index, result in enumerate(results):
        if not isinstance(result, BaseException):
            added_ids.append(additions[index].circle)
        elif index > 0 and has_error_code(result, "not_parent_member"):
            # Other writes have filled the parent's batch, and this one has arrived first.
            added_ids += await commit_additions(writer, [additions[index]])
        elif not has_error_code(result, "already_member"):
            raise result
    return added_ids


async def invite_member(
    session: RealmSession,
    writer: Writer,
    get_circle: Callable[[str], Circle],
    listed_ids: Collection[str],
    member: Identity,
    listed_role: Role,
    ancestor_role: Role,
) -> list[str]:
    await session.get_station_head()
    views = {view["id"]: view for view in (await session.fetch_json("/circles"))["circles"]}
    required_ids = set(listed_ids)
    if unknown_ids := required_ids - views.keys():
        message = f"circle {min(unknown_ids)} is not visible to this credential"
        raise RealmlogError("not_found", message)
    additions: list[Draft] = []
    batches: list[list[Draft]] = []
    exposed_paths: list[str] = []
    for circle_id, view in reversed(views.items()):
        if circle_id not in required_ids:
            continue
        circle, is_listed = get_circle(circle_id), circle_id in listed_ids
        role = listed_role if is_listed else ancestor_role
        action = {"type": "member.add", "member": member, "role": role}
        error = (await circle.explain_action(action))["error"]
        if error and error["code"] == "not_parent_member":
            required_ids.add(view["parent"])
        elif error and error["code"] != "already_member":
            raise RealmlogError(error["code"], error["message"])
        checked_commit = None if is_listed else await find_empty_commit(session, view)
        draft = Draft(circle_id, action, None, checked_commit=checked_commit, is_invitation=True)
        if not is_listed and checked_commit is None:
            exposed_paths.insert(0, format_path(views, view))
        if error and error["code"] == "already_member":
            # In a repeated batch, its refusal would have another code.
            batches.insert(0, [draft])
        else:
            additions.insert(0, draft)
    if exposed_paths:
        raise RealmlogError(
            "invalid_request",
            f"the invitation would also open the messages and records of {exposed_paths}; "
            "list those circles too, or first invite the person to them as a reader",
        )
    added_ids = []
    for batch in [*batches, additions]:
        added_ids += await commit_additions(writer, batch)
    return added_ids
