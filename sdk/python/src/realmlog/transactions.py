"""Commits several operations together, and repeats a function until its reads are current."""

import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Generic, TypeVar

from .error_codes import ERROR_CODES
from .errors import RealmlogError, UnknownOutcomeError, name_operation
from .generation import compute_cursor
from .idempotency import (
    build_idempotency,
    build_upgrade_error,
    fetch_first_transaction,
    resolve_refusal,
)
from .names import check_record_key, encode_text
from .operations import (
    BodilessAction,
    Check,
    Delete,
    Operation,
    Post,
    Protect,
    Put,
    convert_operation,
)
from .protocol import ACTION, MAX_ENTRIES_PER_COMMIT, RECORD_BODY, ZERO_HASH, Fields
from .records import fetch_changes
from .session import RealmSession
from .submission import Draft
from .types import (
    Committed,
    CommittedTransaction,
    Content,
    ExpectedVersion,
    Record,
    WritePolicy,
    encode_content,
)
from .writer import Writer, check_body_length

if TYPE_CHECKING:
    from .circle import Circle

T = TypeVar("T")

MAX_OPERATIONS = 1000
MAX_TRANSACTION_BYTES = 4 * 1024 * 1024
# How long a station may take to learn that a new member supports transactions.
ANNOUNCEMENT_TIMEOUT_SECONDS = 3
# The station stops at the first failed precondition, which can be the effect of an outdated read.
PRECONDITION_CODES = {code for number, code in ERROR_CODES.items() if 90 <= number < 120}


@dataclass(slots=True)
class TransactionResult(Generic[T]):
    """`value` is `None` if an earlier call has committed, and `committed` without a write."""

    value: T | None
    committed: CommittedTransaction | None


def describe_operation(
    operation: Put | Delete | Check | Post | BodilessAction, circle: str
) -> Fields:
    """Return what a fingerprint covers of `operation`."""
    fields: Fields = {"circle": circle, "key": "", "content": b"", "expected": "any"}
    fields |= {"permission": "read", "hold_ms": None, "override_hold": False}
    if isinstance(operation, Post):
        return fields | {"permission": "message.post", "content": encode_content(operation.content)}
    has_key = not isinstance(operation, BodilessAction) or operation.key is not None
    fields["key"] = operation.key if has_key else ""
    encode_text("the key", fields["key"])
    if isinstance(operation, BodilessAction):
        if operation.duration is not None:
            fields["hold_ms"] = round(operation.duration * 1000)
        action = {**operation.action, "key": ZERO_HASH, "hold_until": 0, "available_at": 0}
        try:
            return fields | {"content": ACTION.encode(action)}
        except (ValueError, TypeError, OverflowError) as error:
            message = f"cannot encode action {operation.action}: {error!r}"
            raise RealmlogError("invalid_request", message) from error
    if operation.expected is not None:
        fields["expected"] = operation.expected
    if not isinstance(operation, Check):
        fields |= {"permission": "record.delete", "override_hold": operation.override_hold}
    if isinstance(operation, Put):
        check_record_key(operation.key)
        fields |= {"permission": "record.put", "content": encode_content(operation.value)}
        fields["hold_ms"] = None if operation.hold is None else round(operation.hold * 1000)
    return fields


class Committer:
    """Commits transactions whose operations default to `circle`."""

    def __init__(self, session: RealmSession, writer: Writer, circle: "Circle") -> None:
        self.session, self.circle, self._writer = session, circle, writer

    def select_circle(self, circle: "Circle | None") -> "Circle":
        if circle is not None and circle.realm_id != self.circle.realm_id:
            message = f"circle {circle.id} is not in realm {self.circle.realm_id}"
            raise RealmlogError("invalid_request", message)
        return circle or self.circle

    async def commit_transaction(
        self, operations: Sequence[Operation], idempotency_key: str | None
    ) -> CommittedTransaction:
        descriptions, idempotency = self._describe_operations(operations), None
        if idempotency_key is not None:
            try:
                idempotency = await build_idempotency(self.session, idempotency_key, descriptions)
            except (ValueError, TypeError, OverflowError) as error:
                message = f"cannot encode the operations: {error!r}"
                raise RealmlogError("invalid_request", message) from error
        try:
            committed = await self._attempt_operations(operations, descriptions, idempotency)
        except RealmlogError as error:
            if not (first := await self._resolve_earlier_calls(idempotency, error)):
                raise
            committed = first
        for fields in descriptions:
            if fields["permission"].startswith("record."):
                record, is_held = (fields["circle"], fields["key"]), fields["hold_ms"] is not None
                self.session.seen_versions.observe_write(record, is_held=is_held)
        return committed

    async def commit_operations(self, *operations: Operation) -> Committed:
        """Return the first receipt. An error has no index, since the caller lists nothing."""
        try:
            return (await self.commit_transaction(operations, None)).operations[0]
        except RealmlogError as error:
            if error.operation_index is None:
                raise
            raise name_operation(error, None) from None

    async def _attempt_operations(
        self,
        operations: Sequence[Operation],
        descriptions: list[Fields],
        idempotency: Fields | None,
    ) -> CommittedTransaction:
        """Commit `operations`, or find the transaction that holds their key."""
        try:
            drafts = await self._create_drafts(operations, descriptions)
        except RealmlogError as error:
            # A repetition needs no expected version, whatever the client has read since.
            first = await resolve_refusal(self.session, idempotency, error) if idempotency else None
            if first is None:
                raise
            committed = first
        else:
            committed = await self.commit_drafts(drafts, idempotency)
        if idempotency:
            self._writer.unresolved_transactions.remove_key(idempotency)
        return committed

    async def _resolve_earlier_calls(
        self, idempotency: Fields | None, error: Exception | None
    ) -> CommittedTransaction | None:
        """Follows a call that has committed nothing, and has ended with `error`."""
        if idempotency is None or isinstance(error, UnknownOutcomeError):
            return None
        return await self._writer.unresolved_transactions.resolve_earlier_calls(idempotency)

    def _describe_operations(self, operations: Sequence[Operation]) -> list[Fields]:
        if not 1 <= len(operations) <= MAX_OPERATIONS:
            message = (
                f"the transaction has {len(operations)} operations, expected 1 to {MAX_OPERATIONS}"
            )
            raise RealmlogError("invalid_request", message)
        descriptions = []
        for index, item in enumerate(operations):
            try:
                operation = convert_operation(item)
                circle = self.select_circle(operation.circle)
                descriptions.append(describe_operation(operation, circle.id))
            except RealmlogError as error:
                raise name_operation(error, index) from error
        return descriptions

    async def _create_drafts(
        self, operations: Sequence[Operation], descriptions: list[Fields]
    ) -> list[Draft]:
        drafts, written_records = [], set()
        for index, operation in enumerate(map(convert_operation, operations)):
            try:
                circle = self.select_circle(operation.circle)
                if isinstance(operation, Put | Delete):
                    if operation.expected is None and (circle.id, operation.key) in written_records:
                        operation = replace(operation, expected="any")
                    written_records.add((circle.id, operation.key))
                drafts.append(await self._create_draft(operation, circle, descriptions[index]))
                check_body_length(drafts[-1])
            except RealmlogError as error:
                raise name_operation(error, index) from error
        if (byte_count := sum(draft.count_bytes() for draft in drafts)) > MAX_TRANSACTION_BYTES:
            message = (
                f"the operations have {byte_count} bytes; the limit is {MAX_TRANSACTION_BYTES}"
            )
            raise RealmlogError("request_too_large", message)
        return drafts

    async def _create_draft(
        self,
        operation: Put | Delete | Check | Post | BodilessAction,
        circle: "Circle",
        fields: Fields,
    ) -> Draft:
        if isinstance(operation, BodilessAction):
            parameters = dict(operation.action)
            if operation.key is not None:
                parameters["key"] = await circle.hash_record_key(operation.key)
            if operation.time_field:
                hold_ms = fields["hold_ms"]
                parameters[operation.time_field] = (
                    0 if hold_ms is None else await self.session.get_realm_time() + hold_ms
                )
            return Draft(circle.id, parameters, None, claim_commit=operation.claim_commit)
        if isinstance(operation, Post):
            return Draft(circle.id, {"type": "message.post"}, fields["content"])
        key, expected = operation.key, operation.expected
        if expected is None:
            expected = self.session.seen_versions.select_default_version((circle.id, key))
        action: Fields = {"key": await circle.hash_record_key(key), "expected": expected}
        if isinstance(operation, Check):
            return Draft(circle.id, action | {"type": "record.check"}, None)
        action |= {"type": fields["permission"], "override_hold": operation.override_hold}
        action["hold_until"] = None
        if fields["hold_ms"] is not None:
            action["hold_until"] = await self.session.get_realm_time() + fields["hold_ms"]
        return Draft(
            circle.id, action, RECORD_BODY.encode({"key": key, "value": fields["content"]})
        )

    async def commit_drafts(
        self, drafts: list[Draft], idempotency: Fields | None
    ) -> CommittedTransaction:
        backoff = self.session.connection.start_backoff()
        deadline = time.monotonic() + ANNOUNCEMENT_TIMEOUT_SECONDS
        while True:
            try:
                return await self._writer.enqueue_transaction(drafts, idempotency)
            except RealmlogError as error:
                if error.code == "malformed":
                    raise build_upgrade_error() from error
                if idempotency and (
                    first := await resolve_refusal(self.session, idempotency, error)
                ):
                    return first
                is_early = error.code == "upgrade_required" and time.monotonic() < deadline
                if not (is_early and await backoff.wait()):
                    raise

    async def run_transaction(
        self,
        function: Callable[["Transaction"], Awaitable[T]],
        idempotency_key: str | None,
        request: Content,
    ) -> TransactionResult[T]:
        session, idempotency = self.session, None
        if idempotency_key is not None:
            idempotency = await build_idempotency(session, idempotency_key, encode_content(request))
        try:
            result = await self._repeat_function(function, idempotency)
        except Exception as error:
            if not (first := await self._resolve_earlier_calls(idempotency, error)):
                raise
            return TransactionResult(None, first)
        if not result.committed and (first := await self._resolve_earlier_calls(idempotency, None)):
            return TransactionResult(None, first)
        return result

    async def _repeat_function(
        self, function: Callable[["Transaction"], Awaitable[T]], idempotency: Fields | None
    ) -> TransactionResult[T]:
        session = self.session
        backoff = session.connection.start_backoff()
        while True:
            result = await self._run_function(function, idempotency)
            if isinstance(result, TransactionResult):
                return result
            if not await backoff.wait():
                raise result
            # This client's node may lack the commit that has caused the conflict.
            await session.get_station_head()

    async def _run_function(
        self, function: Callable[["Transaction"], Awaitable[T]], idempotency: Fields | None
    ) -> TransactionResult[T] | RealmlogError:
        """Return the `version_conflict` if a read of `function` is outdated."""
        transaction, value, failure = Transaction(self), None, None
        try:
            value = await function(transaction)
        except Exception as error:
            failure = error
        if failure is None and (operations := transaction.list_operations()):
            try:
                descriptions = self._describe_operations(operations)
                committed = await self._attempt_operations(operations, descriptions, idempotency)
            except RealmlogError as error:
                if error.code == "version_conflict":
                    return error
                if error.code in PRECONDITION_CODES and not await transaction.has_current_reads():
                    return build_outdated_error()
                raise
            return TransactionResult(None if committed.is_repeated else value, committed)
        # The function may have failed on the effects of an earlier call, or on outdated reads.
        if idempotency and (first := await fetch_first_transaction(self.session, idempotency)):
            return TransactionResult(None, first)
        if not await transaction.has_current_reads():
            return build_outdated_error()
        if failure is not None:
            raise failure
        return TransactionResult(value, None)


def build_outdated_error() -> RealmlogError:
    return RealmlogError("version_conflict", "a record has changed since the function read it")


def get_version(record: Record | None) -> ExpectedVersion:
    return "absent" if record is None else record.version


class Transaction:
    """The reads and the buffered writes of one run of a function. See `Circle.run_transaction`."""

    def __init__(self, committer: Committer) -> None:
        self._committer = committer
        self._circles: dict[str, Circle] = {}
        self._reads: dict[tuple[str, str], Record | None] = {}
        # The writes of each record that have an effect, in order. `None` deletes it.
        self._writes: dict[tuple[str, str], list[Record | None]] = {}
        self._protections: dict[tuple[str, str], WritePolicy] = {}
        self._posts: list[Post] = []

    async def get_record(self, key: str, *, circle: "Circle | None" = None) -> Record | None:
        """Read a record. One that this run has written has version 0."""
        name = self._name_record(key, circle)
        if name not in self._writes and name not in self._reads:
            self._reads.setdefault(name, await self._circles[name[0]].get_record(key))
        return self._writes[name][-1] if name in self._writes else self._reads[name]

    def put_record(
        self,
        key: str,
        value: Content,
        *,
        protection: WritePolicy | None = None,
        circle: "Circle | None" = None,
    ) -> None:
        """Write a record at the commit. For `protection`, see `Circle.put_record`."""
        name = self._name_record(key, circle)
        record = Record(key, encode_content(value), 0)
        writes = self._writes.setdefault(name, [])
        if writes and writes[-1] is not None:
            writes.pop()
        writes.append(record)
        if protection is not None:
            self._protections[name] = protection

    def delete_record(self, key: str, *, circle: "Circle | None" = None) -> None:
        """Delete a record at the commit. One that has not been read must exist then."""
        name = self._name_record(key, circle)
        first_write = self._writes.pop(name, [None])[0]
        self._protections.pop(name, None)
        if name not in self._reads and first_write is not None:
            # Only that put makes sure that the record exists.
            self._writes[name] = [first_write, None]
        elif name not in self._reads or self._reads[name] is not None:
            self._writes[name] = [None]

    def post_message(self, content: Content, *, circle: "Circle | None" = None) -> None:
        """Post a message at the commit."""
        self._posts.append(Post(content, circle=circle))

    def list_operations(self) -> list[Operation]:
        """List the checks, the writes and the posts, or nothing if there are only checks."""
        if not (self._writes or self._posts):
            return []
        operations: list[Operation] = [
            Check(key, get_version(record), circle=self._circles[circle_id])
            for (circle_id, key), record in self._reads.items()
            if (circle_id, key) not in self._writes
        ]
        for name, writes in self._writes.items():
            circle, key = self._circles[name[0]], name[1]
            expected: ExpectedVersion = (
                get_version(self._reads[name]) if name in self._reads else "any"
            )
            for record in writes:
                operations.append(
                    Delete(key, expected=expected, circle=circle)
                    if record is None
                    else Put(key, record.get_bytes(), expected=expected, circle=circle)
                )
                expected = "any"
            if name in self._protections:
                operations.append(Protect(key, self._protections[name], circle=circle))
        return [*operations, *self._posts]

    async def has_current_reads(self) -> bool:
        """Return whether every record that has been read has its version at one current commit."""
        if not self._reads:
            return True
        session = self._committer.session
        cursor = compute_cursor(await session.get_station_head())
        absent_keys: dict[str, list[str]] = {}
        for (circle_id, key), record in list(self._reads.items()):
            if get_version(await self._circles[circle_id].get_record(key)) != get_version(record):
                return False
            if record is None and len(self._reads) > 1:
                absent_keys.setdefault(circle_id, []).append(key)
        # No version returns, but a record that is absent again can have existed at `cursor`.
        through = f"{session.min_commit}.{MAX_ENTRIES_PER_COMMIT - 1}"
        for circle_id, keys in absent_keys.items():
            changes, _ = await fetch_changes(session, circle_id, keys[0], cursor, through)
            for key in keys:
                if await self._circles[circle_id].hash_record_key(key) in changes:
                    return False
        return True

    def _name_record(self, key: str, circle: "Circle | None") -> tuple[str, str]:
        selected = self._committer.select_circle(circle)
        self._circles.setdefault(selected.id, selected)
        return selected.id, key
