"""Signs events, and submits the same bytes until their outcome is known."""

import re
import secrets
import time
import zlib
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, replace
from itertools import islice
from typing import Any, Literal, TypeVar

from .borsh import U32
from .connection import Connection, Request
from .credential import Credential, sign_object
from .error_codes import ERROR_CODES, PERMANENT_CODES
from .errors import (
    ApiError,
    InvalidResponseError,
    RealmlogError,
    convert_parse_errors,
    may_have_been_processed,
    name_operation,
)
from .flow import MAX_BATCH_BYTES, Feedback, SendWindow, count_batch, measure_cost
from .protocol import (
    EVENT,
    OPTIONAL_BODY,
    OUTCOMES,
    Domain,
    Fields,
    compute_body_digest,
    link_transaction,
)

T = TypeVar("T")

MAX_REQUEST_EVENTS = 4096
FIRST_RETRYABLE_CODE = 200
# A node of 0.3.0 reports `overtaken` as a `version_conflict` with this message.
OVERTAKEN_MESSAGE = (
    "an earlier attempt committed a later event of this request, and did not commit this one"
)
# The expiry of a keyed transaction that may precede a refusal under its key ends like this.
FENCE_TOKEN_PATTERN = re.compile(r"fence token ([0-9a-f]{8})$")
# These only repeat that another operation of the transaction is missing or has failed.
EFFECT_RANKS = {"invalid_transaction": 1, "transaction_aborted": 2}


@dataclass(slots=True)
class Draft:
    """An event before it has a basis and a signature, or a transaction of `operations`."""

    circle: str
    action: Fields
    content: bytes | None
    operations: Sequence["Draft"] = ()
    idempotency: Fields | None = None
    # For a `task.*` action, the commit of its claim, which must not be lost at the basis.
    claim_commit: int = 0
    # The station refuses the event if a later commit has changed what the caller has checked.
    checked_commit: int | None = None
    # For a keyed transaction, the token that the station has dictated.
    fence_token: str | None = None
    # The station commits this `member.add` only with the adjacent ones of its invitation.
    is_invitation: bool = False

    def create_nonce(self) -> str:
        if self.fence_token is not None:
            return b"fenc".hex() + self.fence_token
        if self.checked_commit is None:
            prefix = b"invt" if self.is_invitation else b""
            return prefix.hex() + secrets.token_hex(8 - len(prefix))
        return f"{b'chck'.hex()}{self.checked_commit % 2**32:08x}"

    def count_bytes(self) -> int:
        return len(self.content or b"") + sum(item.count_bytes() for item in self.operations)

    def measure_cost(self) -> int:
        if self.operations:
            return sum(item.measure_cost() for item in self.operations)
        return measure_cost(self.content)


@dataclass(slots=True)
class Failure:
    """An outcome other than a receipt."""

    status: Literal["refused", "expired", "unknown"]
    error: RealmlogError


@dataclass(slots=True)
class Submission:
    """A signed event or transaction. `was_unknown` says that a copy had an unknown outcome."""

    event_id: str
    action: Fields
    encoded: bytes
    cost: int
    was_unknown: bool = False
    transaction_id: str = ""
    operations: Sequence[tuple[str, Fields]] = ()
    """The event id and the action of each operation of a transaction."""

    def count_events(self) -> int:
        return len(self.operations) or 1

    def can_still_commit(self, latest: Failure) -> bool:
        """Return whether any copy may be in the log or reach it, given the latest outcome."""
        if (self.action.get("type"), latest.error.code) == ("message.redact", "realm_closed"):
            # It can take effect without a commit.
            return True
        if latest.status != "refused":
            return latest.status == "unknown"
        if not self.was_unknown:
            return False
        if isinstance(latest.error, ApiError):
            # The error of a whole request is no verdict on its events.
            return True
        if latest.error.code == "version_conflict":
            return not isinstance(self.action.get("expected"), int)
        return latest.error.code not in PERMANENT_CODES


def extend_batch(items: Sequence[T], count: int, get_action: Callable[[T], Fields]) -> int:
    """Raise `count` so that consecutive additions of one member share a request and a commit."""
    while 0 < count < min(len(items), MAX_REQUEST_EVENTS):
        left, right = get_action(items[count - 1]), get_action(items[count])
        are_additions = left.get("type") == right.get("type") == "member.add"
        if not are_additions or left.get("member") != right.get("member"):
            break
        count += 1
    return count


def encode_draft(
    credential: Credential, realm: str, basis: Fields, draft: Draft
) -> tuple[bytes, bytes]:
    """Return the encodings of the event and of its body."""
    body = None
    if draft.content is not None:
        body = {"salt": secrets.token_hex(16), "content": draft.content}
    encoded = EVENT.encode(
        {
            "realm": realm,
            "circle": draft.circle,
            "evidence_id": credential.evidence_id,
            "basis": basis,
            "nonce": draft.create_nonce(),
            "not_after": None,
            "action": draft.action,
            "body": body and compute_body_digest(body),
        }
    )
    return encoded, OPTIONAL_BODY.encode(body)


def sign_draft(credential: Credential, realm: str, basis: Fields, draft: Draft) -> Submission:
    if not draft.operations:
        event, body = encode_draft(credential, realm, basis, draft)
        event_id, signature = sign_object(credential.key, Domain.EVENT, event)
        return Submission(event_id, draft.action, event + signature + body, draft.measure_cost())
    items = list(draft.operations)
    if draft.idempotency:
        items[0] = replace(items[0], fence_token=draft.fence_token or secrets.token_hex(4))
    encodings = [encode_draft(credential, realm, basis, item) for item in items]
    transaction_id, events = link_transaction([event for event, _ in encodings], draft.idempotency)
    operations: list[tuple[str, Fields]] = []
    parts: list[bytes] = []
    for item, event, (_, body) in zip(draft.operations, events, encodings, strict=True):
        event_id, signature = sign_object(credential.key, Domain.EVENT, event)
        operations.append((event_id, item.action))
        parts += event, signature, body
    return Submission(
        operations[0][0],
        draft.action,
        b"".join(parts),
        draft.measure_cost(),
        transaction_id=transaction_id,
        operations=operations,
    )


def find_fence_token(outcome: Fields | Failure) -> str | None:
    """Return the token that an expiry dictates for the transaction's replacement."""
    match = isinstance(outcome, Failure) and FENCE_TOKEN_PATTERN.search(str(outcome.error))
    return match[1] if match else None


def merge_outcomes(submission: Submission, outcomes: list[Fields | Failure]) -> Fields | Failure:
    """Return the outcome of a transaction. The station refuses one that is repeated in part."""
    failures = [(index, item) for index, item in enumerate(outcomes) if isinstance(item, Failure)]
    if not failures:
        return {"receipts": outcomes}
    if unknown := [item for _, item in failures if item.status == "unknown"]:
        return unknown[0]
    if len(failures) < len(outcomes):
        message = "another copy committed during the answer to this one"
        return Failure("unknown", RealmlogError("timeout", message, retryable=True))
    if transient := [item for _, item in failures if item.error.retryable]:
        return transient[0]
    index, cause = min(failures, key=lambda item: EFFECT_RANKS.get(item[1].error.code, 0))
    # Whether the refusal is permanent depends on the action that has failed.
    submission.action = submission.operations[index][1]
    return Failure(cause.status, name_operation(cause.error, index))


def parse_outcome(outcome: dict[Any, Fields]) -> Fields | Failure:
    ((status, payload),) = outcome.items()
    if status == "committed":
        return payload
    number = payload["code"]
    code = ERROR_CODES.get(number, f"code_{number}")
    if (status, code) == ("unknown", "unknown_realm"):
        # The node has sent this copy nowhere, and the realm may be about to reach it.
        return Failure("refused", RealmlogError(code, payload["message"], retryable=True))
    if (code, payload["message"]) == ("version_conflict", OVERTAKEN_MESSAGE):
        return Failure(status, RealmlogError("overtaken", OVERTAKEN_MESSAGE, retryable=True))
    if code == "realm_closed":
        # A redaction is `unknown` there, and needs no repetition.
        status = "refused"
    return Failure(
        status, RealmlogError(code, payload["message"], retryable=number >= FIRST_RETRYABLE_CODE)
    )


def count_events(submissions: list[Submission]) -> int:
    return sum(item.count_events() for item in submissions)


async def send_batch(connection: Connection, submissions: list[Submission]) -> bytes:
    """Compress a large invitation, which cannot be split to fit a proxy's body limit."""
    body = U32.encode(count_events(submissions)) + b"".join(item.encoded for item in submissions)
    if len(body) > MAX_BATCH_BYTES and submissions[-1].action.get("type") == "member.add":
        request = Request("/v1/batch", {"encoding": "zlib"}, body=zlib.compress(body))
        return await connection.send_once(request)
    return await connection.send_once(Request("/v1/batch", body=body))


async def submit_once(
    connection: Connection, submissions: list[Submission]
) -> list[Fields | Failure]:
    try:
        response = await send_batch(connection, submissions)
        with convert_parse_errors("the response to /v1/batch"):
            outcomes = OUTCOMES.decode(response)
        if len(outcomes) != (event_count := count_events(submissions)):
            raise InvalidResponseError(f"{len(outcomes)} outcomes for {event_count} events")
        parsed = map(parse_outcome, outcomes)
        return [
            merge_outcomes(item, list(islice(parsed, len(item.operations))))
            if item.operations
            else next(parsed)
            for item in submissions
        ]
    except RealmlogError as error:
        return distribute_error(error, submissions)


def distribute_error(error: RealmlogError, submissions: list[Submission]) -> list[Fields | Failure]:
    """A node that cannot decode a transaction takes the request's other events without it."""
    failure = Failure("unknown" if may_have_been_processed(error) else "refused", error)
    if error.code != "malformed" or not any(item.operations for item in submissions):
        return [failure for _ in submissions]
    message = "the node could not decode a transaction in the same request"
    unsent = Failure("refused", RealmlogError("station_unavailable", message, retryable=True))
    return [failure if item.operations else unsent for item in submissions]


async def submit_events(
    connection: Connection, station: str, submissions: list[Submission], queue_time: float
) -> list[Fields | Failure]:
    """Return each event's unverified receipt, or its latest failure within `retry_timeout`."""
    connection.sockets.check_usable()
    attempts = Attempts(connection, connection.flows[station].window, queue_time)
    outcomes: dict[int, Fields | Failure] = {}
    pending = list(range(len(submissions)))
    try:
        while pending:
            costs = (submissions[index].cost for index in pending)
            count = count_batch(costs, attempts.window.get_batch_bytes())
            count = extend_batch(pending, count, lambda index: submissions[index].action)
            indexes = pending[:count]
            latest = await attempts.submit_chunk([submissions[index] for index in indexes])
            outcomes.update(zip(indexes, latest, strict=True))
            pending[: len(indexes)] = [index for index in indexes if needs_retry(outcomes[index])]
    except RealmlogError as error:
        outcomes = {index: Failure("refused", error) for index in pending} | outcomes
    return [outcomes[index] for index in range(len(submissions))]


class Attempts:
    """Sends the requests of one batch, each when the station's window allows it."""

    def __init__(self, connection: Connection, window: SendWindow, queue_time: float) -> None:
        self.window = window
        self._connection, self._queue_time = connection, queue_time
        self._backoff = connection.start_backoff()
        self._failure: RealmlogError | None = None
        self._success_count = 0
        self._is_copying = False

    async def submit_chunk(self, chunk: list[Submission]) -> list[Fields | Failure]:
        """Raise the reason if it is too late to send `chunk`."""
        window, byte_count = self.window, sum(item.cost for item in chunk)
        with ExitStack() as stack:
            if self._failure:
                await self._backoff.wait()
                if await window.wait_for_retry(self._success_count, self._backoff.deadline):
                    stack.callback(window.end_probe)
                elif time.monotonic() >= self._backoff.deadline and not self._is_copying:
                    raise self._failure
                # The wait grows with the copy's duration, and can exceed `retry_timeout`.
                if self._is_copying:
                    self._backoff.restart_timeout()
            await window.reserve_space(byte_count)
            stack.callback(window.release_space, byte_count)
            if not self._failure:
                window.check_progress(self._queue_time, self._connection.get_stall_timeout())
                self._backoff = self._connection.start_backoff()
            return await self._send_request(chunk, byte_count)

    async def _send_request(
        self, chunk: list[Submission], byte_count: int
    ) -> list[Fields | Failure]:
        node_index, start_time = self._connection.preferred_index, time.monotonic()
        outcomes = await submit_once(self._connection, chunk)
        for submission, outcome in zip(chunk, outcomes, strict=True):
            submission.was_unknown |= isinstance(outcome, Failure) and outcome.status == "unknown"
        self._is_copying = any(map(is_transfer_copying, chunk, outcomes))
        if self._is_copying:
            self._backoff.restart_timeout()
        failures = [outcome for outcome in outcomes if isinstance(outcome, Failure)]
        errors = [failure.error for failure in failures if needs_retry(failure)]
        if len(errors) == len(chunk):
            self._connection.prefer_next_node(node_index)
        feedback: Feedback = "success" if self._failure or len(failures) < len(chunk) else "refusal"
        latency = time.monotonic() - start_time
        self.window.record_feedback(byte_count, latency, "failure" if errors else feedback)
        self._failure, self._success_count = next(iter(errors), None), self.window.success_count
        return outcomes


def is_transfer_copying(submission: Submission, outcome: Fields | Failure) -> bool:
    """Return whether the next station is still copying, which `retry_timeout` does not limit."""
    return (
        submission.action.get("type") == "realm.transfer"
        and isinstance(outcome, Failure)
        and (outcome.status, outcome.error.code) == ("refused", "replica_behind")
    )


def needs_retry(outcome: Fields | Failure) -> bool:
    if not isinstance(outcome, Failure) or outcome.error.code == "closed":
        return False
    return outcome.status == "unknown" or outcome.error.retryable
