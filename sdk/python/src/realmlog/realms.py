"""Finds realms by reference, and accepts invitations."""

from .connection import Connection, Request
from .credential import sign_object
from .errors import RealmlogError
from .names import encode_text, select_by_name
from .protocol import Domain, Fields
from .realm_lists import fetch_realm_list
from .signer import Signer


async def query_realms(
    connection: Connection, signer: Signer, reference: str, *, only_pending: bool = False
) -> list[Fields]:
    encode_text("the reference", reference)
    query = {"reference": reference, "pending": "true" if only_pending else None}
    views = await signer.fetch_json(connection, Request("/v1/realms", query))
    ids = {view["id"] for view in views}
    # A name passes to the accepted successor.
    return [view for view in views if view["name"] != reference or view.get("successor") not in ids]


async def resolve_realm(connection: Connection, signer: Signer, reference: str) -> Fields:
    views = await query_realms(connection, signer, reference)
    if not views and await is_pending(connection, signer, reference):
        message = f"realm {reference!r} is a pending invitation; use its id, or accept it"
        raise RealmlogError("not_found", message)
    views = views or await find_unlisted_realms(connection, signer, reference)
    return select_by_name("realm", reference, views)


async def find_unlisted_realms(
    connection: Connection, signer: Signer, reference: str
) -> list[Fields]:
    """Repeat the query until it finds a realm or the node's list is complete."""
    backoff = connection.start_backoff()
    while True:
        node_index = connection.preferred_index
        realm_list = await fetch_realm_list(connection, signer)
        views = await query_realms(connection, signer, reference)
        if views or not realm_list["is_incomplete"]:
            return views
        connection.prefer_next_node(node_index)
        message = f"no node can tell yet whether realm {reference!r} exists"
        await backoff.wait_or_raise(RealmlogError("replica_behind", message, retryable=True))


async def is_pending(connection: Connection, signer: Signer, reference: str) -> bool:
    """The answer only improves an error message, so a failure counts as no."""
    try:
        return bool(await query_realms(connection, signer, reference, only_pending=True))
    except RealmlogError:
        return False


async def accept_invitation(connection: Connection, signer: Signer, reference: str) -> Fields:
    views = await query_realms(connection, signer, reference, only_pending=True)
    views = views or await query_realms(connection, signer, reference)
    realm_id = select_by_name("realm", reference, views)["id"]
    key = signer.get_credential().key
    _, signature = sign_object(key, Domain.REALM_ACCEPTANCE, bytes.fromhex(realm_id))
    body = {"realm": realm_id, "signature": signature.hex()}
    request = Request("/v1/acceptances", body=body, is_write=True)
    return dict(await signer.fetch_json(connection, request))
