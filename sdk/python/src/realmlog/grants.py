"""Signs and submits the events of the control realm."""

import base64
import secrets

from nacl.signing import SigningKey

from .connection import Connection, Request
from .credential import Credential, sign_object
from .errors import RealmlogError, UnknownOutcomeError, convert_parse_errors
from .protocol import CONTROL_EVENT, GRANT, Domain, Fields, compute_hash


def derive_agent_id(parent: Fields, identity_nonce: str) -> str:
    return compute_hash(
        Domain.AGENT, bytes.fromhex(parent["person"] + parent["agent"] + identity_nonce)
    )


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
    connection: Connection, issuer: Credential, terms: Fields, name: Fields | None = None
) -> Credential:
    """Grant a new key `terms`: the identity nonce, name hash, scope, expiry and depth."""
    key = SigningKey.generate()
    grant = {
        **terms,
        **issuer.identity,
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
        return Credential(key, base64.b64decode(outcome["bundle"]))
