"""Realm lists that reflect the client's positions, although their routes take no `min_commit`."""

from collections.abc import Callable, Iterable

from .connection import Connection, Request
from .errors import RealmlogError
from .generation import compute_min_commit
from .session import RealmSession
from .signer import Signer
from .types import Realm, RealmList

REFUSAL_CODES = ("not_realm_member", "out_of_scope", "unknown_realm")


async def fetch_realm_list(connection: Connection, signer: Signer) -> RealmList:
    try:
        response = await signer.fetch_json(connection, Request("/v1/realm-list"))
        return {"realms": response["realms"], "is_incomplete": response["is_incomplete"]}
    except RealmlogError as error:
        # A node that is not upgraded yet lacks the route.
        if error.code != "not_found":
            raise
    realms = await signer.fetch_json(connection, Request("/v1/realms"))
    return {"realms": realms, "is_incomplete": False}


async def read_view(session: RealmSession) -> Realm | None:
    """Return `None` if the signer may not see the realm as of the session's position."""
    min_commit = session.min_commit
    try:
        view: Realm = await session.fetch_json("")
        return view
    except RealmlogError as error:
        if error.code not in REFUSAL_CODES:
            raise
        session.refused_commit = min_commit
        return None


async def complete_views(
    listed_views: list[Realm], known_ids: Iterable[str], get_session: Callable[[str], RealmSession]
) -> list[Realm]:
    """Read each realm again that is listed before the client's position, or known and unlisted."""
    views: dict[str, Realm | None] = {}
    for view in listed_views:
        session = get_session(view["id"])
        session.observe_head(view["head"])
        is_behind = compute_min_commit(view["head"]) < (session.min_commit or 0)
        # The node applies no later commit of a stopped realm.
        is_outdated = is_behind and not view["stop_reason"]
        views[view["id"]] = await read_view(session) if is_outdated else view
    for session in map(get_session, set(known_ids) - views.keys()):
        if session.min_commit not in (None, session.refused_commit):
            views[session.realm_id] = await read_view(session)
    return sorted(filter(None, views.values()), key=lambda view: (view["name"] or "", view["id"]))
