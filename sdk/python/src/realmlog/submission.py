"""Signs events, and submits the same bytes until their outcome is known."""

import secrets
from dataclasses import dataclass
from typing import Any, Literal

from .borsh import U32
from .connection import Connection, Request
from .credential import Credential, sign_object
from .error_codes import ERROR_CODES
from .errors import (
    ApiError,
    InvalidResponseError,
    RealmlogError,
    TransportError,
    convert_parse_errors,
)
from .protocol import EVENT, OPTIONAL_BODY, OUTCOMES, Domain, Fields, compute_body_digest

FIRST_RETRYABLE_CODE = 200
# Refusals that also hold for a delayed copy. The codes of rule Vn are 10n to 10n + 9.
PERMANENT_CODES = {"realm_closed", "body_mismatch"} | {
    code for number, code in ERROR_CODES.items() if number // 10 in (1, 2, 3, 8)
}


@dataclass(slots=True)
class Draft:
    """An event before it has a basis and a signature."""

    circle: str
    action: Fields
    content: bytes | None


@dataclass(slots=True)
class Failure:
    """An outcome other than a receipt."""

    status: Literal["refused", "expired", "unknown"]
    error: RealmlogError


@dataclass(slots=True)
class Submission:
    """A signed event. `was_unknown` is true once any copy has had an unknown outcome."""

    event_id: str
    action: Fields
    encoded: bytes
    was_unknown: bool = False

    def can_still_commit(self, latest: Failure) -> bool:
        """Return whether any copy may be in the log or reach it, given the latest outcome."""
        if latest.status != "refused":
            return latest.status == "unknown"
        if not self.was_unknown:
            return False
        if latest.error.code == "version_conflict":
            return not isinstance(self.action.get("expected"), int)
        return latest.error.code not in PERMANENT_CODES


def sign_draft(credential: Credential, realm: str, basis: Fields, draft: Draft) -> Submission:
    body = None
    if draft.content is not None:
        body = {"salt": secrets.token_hex(16), "content": draft.content}
    encoded = EVENT.encode(
        {
            "realm": realm,
            "circle": draft.circle,
            "evidence_id": credential.evidence_id,
            "basis": basis,
            "nonce": secrets.token_hex(8),
            "not_after": None,
            "action": draft.action,
            "body": body and compute_body_digest(body),
        }
    )
    event_id, signature = sign_object(credential.key, Domain.EVENT, encoded)
    return Submission(event_id, draft.action, encoded + signature + OPTIONAL_BODY.encode(body))


def parse_outcome(outcome: dict[Any, Fields]) -> Fields | Failure:
    ((status, payload),) = outcome.items()
    if status == "committed":
        return payload
    number = payload["code"]
    code = ERROR_CODES.get(number, f"code_{number}")
    return Failure(
        status, RealmlogError(code, payload["message"], retryable=number >= FIRST_RETRYABLE_CODE)
    )


async def submit_once(
    connection: Connection, submissions: list[Submission]
) -> list[Fields | Failure]:
    body = U32.encode(len(submissions)) + b"".join(item.encoded for item in submissions)
    try:
        response = await connection.send_once(Request("/v1/batch", body=body))
        with convert_parse_errors("the response to /v1/batch"):
            outcomes = OUTCOMES.decode(response)
        if len(outcomes) != len(submissions):
            raise InvalidResponseError(f"{len(outcomes)} outcomes for {len(submissions)} events")
        return [parse_outcome(outcome) for outcome in outcomes]
    except RealmlogError as error:
        was_rejected = isinstance(error, ApiError) and error.status < 500
        was_not_sent = isinstance(error, TransportError) and not error.was_sent
        failure = Failure("refused" if was_rejected or was_not_sent else "unknown", error)
        return [failure for _ in submissions]


async def submit_events(
    connection: Connection, submissions: list[Submission]
) -> list[Fields | Failure]:
    """Return each event's unverified receipt, or its latest failure within `retry_timeout`."""
    connection.sockets.check_usable()
    outcomes: dict[int, Fields | Failure] = {}
    pending = dict(enumerate(submissions))
    backoff = connection.start_backoff()
    while True:
        node_index = connection.preferred_index
        latest = await submit_once(connection, list(pending.values()))
        for index, outcome in zip(list(pending), latest, strict=True):
            outcomes[index] = outcome
            if isinstance(outcome, Failure) and outcome.status == "unknown":
                pending[index].was_unknown = True
            if not needs_retry(outcome):
                del pending[index]
        if len(pending) == len(latest):
            connection.prefer_next_node(node_index)
        if not pending or not await backoff.wait():
            return list(outcomes.values())


def needs_retry(outcome: Fields | Failure) -> bool:
    if not isinstance(outcome, Failure) or outcome.error.code == "closed":
        return False
    return outcome.status == "unknown" or outcome.error.retryable
