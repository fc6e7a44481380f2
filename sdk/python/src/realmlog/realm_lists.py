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
    response = await signer.fetch_json(connection, Request("/v1/realm-list"))
    return {
        "realms": response["realms"],
        "is_incomplete": response["is_incomplete"],
        "has_all_known_realms": response["has_all_known_realms"],
        "start_cursors": response.get("start_cursors", {}),
    }


async def read_view(session: RealmSession) -> Realm | None:
    """Return `None` if the signer may not see the realm as of the session's position."""
    min_commit = session.min_commit
    try:
        # A station knows its own realms without a wait, which for a lost realm would never end.
        if session.station == session.signer.get_credential().identity["organization"]:
            await session.refresh_head()
        view: Realm = await session.fetch_json("")
        return view
    except RealmlogError as error:
        if error.code == "replica_behind":
            session.unavailable_commit = min_commit
        if error.code not in REFUSAL_CODES:
            raise
        session.refused_commit = min_commit
        return None


async def complete_realm_list(
    realm_list: RealmList, known_ids: Iterable[str], get_session: Callable[[str], RealmSession]
) -> RealmList:
    """Read each realm again that is listed before the client's position, or known and unlisted."""
    views: list[Realm | None] = []
    outdated_sessions = []
    is_incomplete = realm_list["is_incomplete"]
    has_all_known_realms = realm_list["has_all_known_realms"]
    for view in realm_list["realms"]:
        session = get_session(view["id"])
        session.observe_head(view["head"])
        is_behind = compute_min_commit(view["head"]) < (session.min_commit or 0)
        # The node applies no later commit of a stopped realm.
        if is_behind and not view["stop_reason"]:
            outdated_sessions.append(session)
        else:
            views.append(view)
    unlisted_ids = set(known_ids) - {view["id"] for view in realm_list["realms"]}
    for session in map(get_session, unlisted_ids):
        if session.min_commit not in (None, session.refused_commit):
            # The node cannot serve the realms that an incomplete list omits.
            if is_incomplete:
                has_all_known_realms = False
            else:
                outdated_sessions.append(session)
    for session in outdated_sessions:
        if session.min_commit == session.unavailable_commit:
            is_incomplete, has_all_known_realms = True, False
        else:
            views.append(await read_view(session))
    realms = sorted(filter(None, views), key=lambda view: (view["name"] or "", view["id"]))
    return {
        "realms": realms,
        "is_incomplete": is_incomplete,
        "has_all_known_realms": has_all_known_realms,
        "start_cursors": realm_list.get("start_cursors", {}),
    }
