"""The rules of transactions and idempotency keys."""

from dataclasses import replace

from . import objects
from .borsh import U32, encode_value
from .hashing import Domain, compute_hash
from .objects import Actor, Event, Idempotency, TransactionLink
from .state import IdempotencyRecord, State
from .verdicts import RejectionError, check_rule

_MAX_OPERATIONS = 1000
_MAX_BODY_BYTES = 4_194_304
_MAX_KEYS = 4_194_304
_MAX_SWEPT_KEYS = 8
_KEY_LIFETIME_MS = 86_400_000
_VERSION_2_ACTIONS = (
    objects.RecordCheck,
    objects.RecordProtect,
    objects.RecordReserve,
    objects.CircleSetMaxHold,
    objects.TaskAction,
)
_OPERATIONS = (objects.MessagePost, objects.RecordPut, objects.RecordDelete, *_VERSION_2_ACTIONS)


def check_link(event: Event) -> None:
    """The part of rule V1 that concerns the `transaction` of `event`."""
    link = event.transaction
    if isinstance(event.action, _VERSION_2_ACTIONS):
        check_rule(link and event.body is None, "malformed")
    if link:
        check_rule(link.index < link.count <= _MAX_OPERATIONS, "malformed")
        check_rule(link.index == 0 or link.idempotency is None, "malformed")
        check_rule(isinstance(event.action, _OPERATIONS), "malformed")


def ends_without_write(events: list[Event]) -> bool:
    """Whether the last of a commit's `events` so far ends a transaction that has only checks."""
    link = events[-1].transaction
    if link is None or link.index + 1 != link.count:
        return False
    for event in reversed(events):
        if event.transaction:
            if not isinstance(event.action, objects.RecordCheck):
                return False
            if event.transaction.index == 0:
                return True
    return False


def check_transactions(events: list[Event]) -> None:
    """Checks that each operation among the `events` of a commit is part of a whole transaction."""
    index = 0
    while index < len(events):
        link = events[index].transaction
        if link and not _is_whole(link, events[index : index + link.count]):
            raise RejectionError("invalid_transaction", index)
        index += link.count if link else 1


def _is_whole(first: TransactionLink, events: list[Event]) -> bool:
    transaction_id = compute_hash(
        Domain.TRANSACTION,
        encode_value(Idempotency | None, first.idempotency),
        encode_value(U32, len(events)),
        *(replace(event, transaction=None) for event in events),
    )
    expected_links = [
        TransactionLink(transaction_id, index, first.count, None if index else first.idempotency)
        for index in range(first.count)
    ]
    return (
        [event.transaction for event in events] == expected_links
        and len({(event.evidence_id, event.basis, event.not_after) for event in events}) == 1
        and sum(event.body.length for event in events if event.body) <= _MAX_BODY_BYTES
    )


def _build_state_key(actor: Actor, idempotency: Idempotency) -> tuple[bytes, bytes]:
    return actor.identity.organization, compute_hash(Domain.IDEMPOTENCY_KEY, actor, idempotency.key)


def check_key_unused(state: State, actor: Actor, idempotency: Idempotency, time: int) -> None:
    """The part of rule V7 that concerns `idempotency`, at commit time `time`."""
    record = state.idempotency_keys.get(_build_state_key(actor, idempotency))
    if record and time < record.expires_at:
        is_repeated = record.fingerprint == idempotency.fingerprint
        raise RejectionError("duplicate_transaction" if is_repeated else "idempotency_conflict")


def apply_link(state: State, actor: Actor, link: TransactionLink, position: int, time: int) -> None:
    """Applies the effects of `link`, whose entry has the record version `position`."""
    state.settings = replace(state.settings, rules_version=max(2, state.settings.rules_version))
    if link.idempotency is None:
        return
    keys = state.idempotency_keys
    expired = [key for key, record in keys.items() if record.expires_at <= time]
    own_count = sum(key[0] == actor.identity.organization for key in keys)
    check_rule(expired or own_count < _MAX_KEYS - len(keys), "limit_exceeded")
    for key in sorted(expired, key=lambda key: keys[key].position)[:_MAX_SWEPT_KEYS]:
        del keys[key]
    expires_at = min(time + _KEY_LIFETIME_MS, 2**64 - 1)
    record = IdempotencyRecord(position, link.count, link.idempotency.fingerprint, expires_at)
    keys[_build_state_key(actor, link.idempotency)] = record
