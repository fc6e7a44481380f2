"""Signs and submits the events of the control realm."""

import base64
import secrets
from collections.abc import Awaitable, Callable
from typing import TypeVar

from nacl.signing import SigningKey

from .connection import Connection, Request
from .credential import Credential, sign_object
from .errors import RealmlogError, UnknownOutcomeError, convert_parse_errors
from .protocol import CONTROL_EVENT, GRANT, Domain, Fields, compute_hash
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
    backoff = connection.start_backoff()
    while True:
        node_index = connection.preferred_index
        try:
            outcomes = await connection.fetch_json(Request("/v1/control/events", body=body))
        except RealmlogError as failure:
            if failure.retryable:
                raise UnknownOutcomeError(event_id, failure) from failure
            raise
        outcome: Fields = outcomes[0]
        if outcome["status"] == "committed":
            return outcome
        error = RealmlogError(outcome["error"]["code"], outcome["error"]["message"])
        if outcome["status"] == "refused":
            raise error
        connection.prefer_next_node(node_index)
        if not await backoff.wait():
            raise UnknownOutcomeError(event_id, error)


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
        "nonce": secrets.token_hex(16),
    }
    _, signature = sign_object(issuer.key, Domain.GRANT, GRANT.encode(grant))
    action = {"grant": {"content": grant, "signature": signature.hex()}}
    outcome = await commit_control_action(connection, issuer, action, name)
    with convert_parse_errors("the bundle of the committed grant"):
        return Credential(key, base64.b64decode(outcome["bundle"]), lifetime)
