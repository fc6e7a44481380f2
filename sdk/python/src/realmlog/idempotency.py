"""Hashes idempotency keys and requests as all SDKs do, and finds the first use of a key."""

import asyncio
import base64
from typing import Any

from .borsh import BOOL, BYTES, STRING, U64, define_option, define_struct, define_vector
from .connection import Request
from .errors import RealmlogError, UnknownOutcomeError, convert_parse_errors, name_operation
from .generation import Generation
from .names import encode_text
from .protocol import EXPECTED, HASH, PERMISSION, RECEIPT, Domain, Fields, compute_hash
from .session import RealmSession
from .types import CommittedTransaction

MAX_KEY_BYTES = 256
KEY_TAG, OPERATIONS_TAG, FUNCTION_TAG = b"\0", b"\1", b"\2"
OPERATIONS = define_vector(
    define_struct(
        permission=PERMISSION,
        circle=HASH,
        key=STRING,
        content=BYTES,
        expected=EXPECTED,
        hold_ms=define_option(U64),
        override_hold=BOOL,
    )
)


def has_failed(task: asyncio.Task[Any]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)


async def get_secret(session: RealmSession) -> bytes:
    """Concurrent callers share one request, and a failed request is not reused."""
    signer = session.signer
    evidence_id = signer.get_credential().evidence_id
    used_id, task = session.idempotency_secret or (None, None)
    # The callers of a failed request may all have been cancelled.
    if task is None or used_id != evidence_id or has_failed(task):
        request = signer.fetch_json(session.connection, Request("/v1/idempotency-secret"))
        task = asyncio.create_task(request)
        session.idempotency_secret = evidence_id, task
    try:
        return bytes.fromhex((await asyncio.shield(task))["secret"])
    except RealmlogError as error:
        if error.code == "not_found":
            raise build_upgrade_error() from error
        raise


def build_upgrade_error() -> RealmlogError:
    """Return the error for a node of 0.3.0, which lacks the routes and cannot decode the events."""
    message = "the node supports no transactions; its organization must upgrade all nodes"
    return RealmlogError("upgrade_required", message)


async def resolve_refusal(
    session: RealmSession, idempotency: Fields, error: RealmlogError
) -> CommittedTransaction | None:
    """Return the first transaction if `error` has refused a repetition of it.

    A station applies quotas and the order of a request before it looks at the key.
    """
    # A refusal after an unanswered attempt is an unknown outcome.
    refusal = error.reason if isinstance(error, UnknownOutcomeError) else error
    if not isinstance(refusal, RealmlogError) or refusal.operation_index is None:
        return None
    if refusal.retryable or refusal.code in ("idempotency_conflict", "upgrade_required"):
        return None
    try:
        return await fetch_first_transaction(session, idempotency)
    except RealmlogError as failure:
        # A failed lookup must not hide that the transaction has or may have committed.
        is_relevant = failure.retryable or failure.code == "idempotency_conflict"
        if is_relevant and error.code not in ("duplicate_transaction", "unknown_outcome"):
            raise
        return None


async def hash_key(session: RealmSession, key: str, realm_id: str | None = None) -> str:
    """Return the hash under which the signer's events name `key`, by default in this realm."""
    encoded = encode_text("the idempotency key", key)
    if not 1 <= len(encoded) <= MAX_KEY_BYTES:
        message = f"the idempotency key has {len(encoded)} bytes, expected 1 to {MAX_KEY_BYTES}"
        raise RealmlogError("invalid_request", message)
    fields = KEY_TAG, HASH.encode(realm_id or session.realm_id), BYTES.encode(encoded)
    return compute_hash(Domain.IDEMPOTENCY, await get_secret(session), *fields)


async def check_predecessors(session: RealmSession, key: str) -> None:
    """A retry by a name that has passed to a successor realm must not take effect twice."""
    for realm_id in session.predecessor_ids:
        hashed_key = await hash_key(session, key, realm_id)
        request = Request(f"/v1/realms/{realm_id}/idempotency-keys/{hashed_key}/local-use")
        if (await session.signer.fetch_json(session.connection, request))["is_used"]:
            message = f"the request with this idempotency key has committed in realm {realm_id}"
            raise RealmlogError("idempotency_conflict", f"{message}, which this realm continues")


async def build_idempotency(
    session: RealmSession, key: str, request: list[Fields] | bytes
) -> Fields:
    """`request` describes the operations, or is the caller's description of a function."""
    hashed_key = await hash_key(session, key)
    await check_predecessors(session, key)
    if isinstance(request, bytes):
        tag, encoded = FUNCTION_TAG, BYTES.encode(request)
    else:
        tag, encoded = OPERATIONS_TAG, OPERATIONS.encode(request)
    fields = await get_secret(session), tag, HASH.encode(hashed_key), encoded
    return {"key": hashed_key, "fingerprint": compute_hash(Domain.IDEMPOTENCY, *fields)}


async def fetch_first_transaction(
    session: RealmSession, idempotency: Fields
) -> CommittedTransaction | None:
    """Return the transaction that holds the key at the station's head."""
    response = await session.fetch_json(f"/idempotency-keys/{idempotency['key']}")
    if (first := response["transaction"]) is None:
        return None
    if first["fingerprint"] != idempotency["fingerprint"]:
        message = "the idempotency key was used for other content"
        raise name_operation(RealmlogError("idempotency_conflict", message), 0)
    operations, station = [], response["head"]["station"]
    generation = Generation.from_head(response["head"])
    for item in first["operations"]:
        with convert_parse_errors("a receipt"):
            receipt = RECEIPT.decode(base64.b64decode(item["receipt"]))
        operations.append(
            await session.verify_receipt(item["event_id"], receipt, station, generation)
        )
    return CommittedTransaction(first["id"], operations, is_repeated=True)
