"""Signs and submits the events of the control realm."""

import base64
import json
from collections.abc import Awaitable, Callable
from typing import TypeVar

from nacl.signing import SigningKey

from .connection import Connection, Request
from .credential import Credential, sign_object
from .errors import (
    RealmlogError,
    UnknownOutcomeError,
    convert_parse_errors,
    may_have_been_processed,
)
from .protocol import CONTROL_EVENT, GRANT, Domain, Fields, compute_hash
from .signed_lifetime import generate_grant_nonce
from .signer import Signer
from .types import get_time_after

T = TypeVar("T")

# What an agent may do by default. None of these gives anyone access that outlives the agent.
CONTENT_ACTIONS = (
    "read",
    "message.post",
    "message.edit",
    "message.redact",
    "record.put",
    "record.delete",
)


def derive_agent_id(parent: Fields, identity_nonce: str) -> str:
    return compute_hash(
        Domain.AGENT, bytes.fromhex(parent["person"] + parent["agent"] + identity_nonce)
    )


async def list_other_grants_of_key(
    connection: Connection, signer: Signer, grant_id: str
) -> list[str]:
    """Return the other live grants of the agent and key of `grant_id`."""
    keys: dict[str, tuple[str, str]] = {}
    query: Fields = {"kind": "agent"}
    while True:
        page = await signer.fetch_json(connection, Request("/v1/grants", query))
        for view in page["grants"]:
            keys[view["id"]] = view["grant"]["agent"], view["grant"]["subject_key"]
        if page["next"] is None:
            own_key = keys.pop(grant_id, None)
            return [other_id for other_id, key in keys.items() if key == own_key]
        query["after"] = page["next"]


async def run_as_issuer(signer: Signer, submit: Callable[[Credential], Awaitable[T]]) -> T:
    """Run `submit` again if it fails because the signer's grant has since been renewed."""
    while True:
        issuer = signer.get_credential()
        try:
            return await submit(issuer)
        except RealmlogError as error:
            if not await signer.wait_for_renewal(issuer, error.code):
                raise


async def commit_control_action(
    connection: Connection, issuer: Credential, action: Fields, name: Fields | None = None
) -> Fields:
    """Control events are idempotent, so an unknown outcome is retried until `retry_timeout`."""
    basis = await connection.fetch_json(Request("/v1/control/head"))
    encoded = CONTROL_EVENT.encode(
        {
            "organization": issuer.identity["organization"],
            "signer": issuer.grant_id,
            "basis": basis,
            "action": action,
        }
    )
    event_id, signature = sign_object(issuer.key, Domain.CONTROL_EVENT, encoded)
    body = [{"event": base64.b64encode(encoded + signature).decode(), "name": name}]
    backoff, may_commit = connection.start_backoff(), False
    while True:
        node_index = connection.preferred_index
        try:
            response = await connection.send_once(Request("/v1/control/events", body=body))
            with convert_parse_errors("the response to /v1/control/events"):
                outcome: Fields = json.loads(response)[0]
                if outcome["status"] == "committed":
                    return outcome
                code, message = outcome["error"]["code"], outcome["error"]["message"]
        except RealmlogError as failure:
            error = failure
            # A node can answer `overloaded` after the commit, when it stores the grant's name.
            may_commit |= may_have_been_processed(error) or error.code == "overloaded"
        else:
            may_commit = outcome["status"] != "refused"
            error = RealmlogError(code, message, retryable=may_commit)
            if may_commit:
                connection.prefer_next_node(node_index)
        if not (error.retryable and await backoff.wait()):
            raise UnknownOutcomeError(event_id, error) if may_commit else error


async def issue_agent_grant(
    connection: Connection,
    issuer: Credential,
    terms: Fields,
    name: Fields | None = None,
    lifetime: float | None = None,
) -> Credential:
    """Grant a new key `terms`: the identity nonce, name hash, scope, depth and expiry.

    A `lifetime` replaces the expiry.
    """
    key = SigningKey.generate()
    grant = {
        **terms,
        **issuer.identity,
        "expires_at": terms["expires_at"] if lifetime is None else get_time_after(lifetime),
        "kind": "agent",
        "parent": issuer.grant_id,
        "subject_key": bytes(key.verify_key).hex(),
        "agent": derive_agent_id(issuer.grant, terms["identity_nonce"]),
        "enrolling_key": None,
        "nonce": generate_grant_nonce(lifetime),
    }
    _, signature = sign_object(issuer.key, Domain.GRANT, GRANT.encode(grant))
    action = {"grant": {"content": grant, "signature": signature.hex()}}
    outcome = await commit_control_action(connection, issuer, action, name)
    with convert_parse_errors("the bundle of the committed grant"):
        return Credential(key, base64.b64decode(outcome["bundle"]), lifetime)
