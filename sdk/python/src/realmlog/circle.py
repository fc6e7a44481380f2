"""The operations on one circle: messages, records, members and dry runs."""

import asyncio
import secrets
import sys
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from datetime import datetime
from typing import Literal, TypeVar

from .claims import claim_pending_records
from .connection import Request
from .errors import RealmlogError, UnknownOutcomeError
from .idempotency import hash_key
from .names import check_circle_name, check_record_key, encode_text, parse_id
from .operations import BodilessAction, Operation, Post, Protect, Put, Reserve, encode_policy
from .pages import encode_time_bound, fetch_events
from .protocol import CIRCLE_DESCRIPTOR, RECORD_BODY, ZERO_HASH, Fields, hash_record_key
from .records import fetch_record, fetch_records, follow_records
from .session import RealmSession
from .submission import Draft
from .subscription import StaleHandler, follow_events
from .tasks import (
    DEFAULT_MAX_ATTEMPTS,
    change_task,
    claim_free_tasks,
    complete_claimed_task,
    fetch_dead_tasks,
)
from .transactions import Committer, Transaction, TransactionResult
from .types import (
    Committed,
    CommittedTransaction,
    Content,
    Event,
    EventPage,
    ExpectedVersion,
    Explanation,
    Head,
    Identity,
    Record,
    RecordPage,
    Role,
    StoredPolicy,
    Task,
    WritePolicy,
    encode_content,
    parse_event,
)
from .writer import Writer

T = TypeVar("T")


def create_descriptor(name: str) -> bytes:
    """Return the body of a new realm or circle, with a random secret."""
    check_circle_name(name)
    return CIRCLE_DESCRIPTOR.encode({"secret": secrets.token_hex(32), "name": name})


def create_record_action(
    action_type: str,
    hashed_key: str,
    expected: ExpectedVersion = "any",
    hold_until: int | None = None,
    override_hold: bool = False,
) -> Fields:
    action = {
        "type": action_type,
        "key": hashed_key,
        "expected": expected,
        "override_hold": override_hold,
    }
    return {**action, "hold_until": hold_until} if action_type == "record.put" else action


class Circle:
    """A circle as one client sees it. Get one from `Client.open_circle`.

    A write returns after its receipt is verified. Concurrent writes are batched, in no particular
    order. Durations are in seconds.
    """

    def __init__(self, session: RealmSession, writer: Writer, circle_id: str) -> None:
        self.realm_id = session.realm_id
        self.id = circle_id
        self._session = session
        self._writer = writer
        self._committer = Committer(session, writer, self)
        self._secret: str | None = None
        self._secret_request: asyncio.Task[str] | None = None

    async def get_head(self, min_commit: int | None = None) -> Head:
        """Return the realm's head, once the node has the commit `min_commit`."""
        return await self._session.get_head(min_commit)

    async def send_action(self, action: Fields, content: Content | None = None) -> Committed:
        """Commit any action of docs/protocol.md, such as `{"type": "member.leave"}`."""
        body = None if content is None else encode_content(content)
        return await self._writer.enqueue_draft(Draft(self.id, action, body))

    async def post_message(
        self, content: Content, *, idempotency_key: str | None = None
    ) -> Committed:
        """Commit a message. A repetition under `idempotency_key` returns the first receipt."""
        if idempotency_key is None:
            return await self.send_action({"type": "message.post"}, content)
        committed = await self.commit_transaction([Post(content)], idempotency_key=idempotency_key)
        return committed.operations[0]

    async def commit_transaction(
        self, operations: Sequence[Operation], *, idempotency_key: str | None = None
    ) -> CommittedTransaction:
        """Commit all `operations` in order, or none. An error's `operation_index` names the cause.

        For 24 hours, the same operations of this actor under `idempotency_key` return the first
        receipts, and others fail with `idempotency_conflict`.
        """
        return await self._committer.commit_transaction(operations, idempotency_key)

    async def run_transaction(
        self,
        function: Callable[[Transaction], Awaitable[T]],
        *,
        idempotency_key: str | None = None,
        request: Content = b"",
    ) -> TransactionResult[T]:
        """Run `function`, and commit its writes if the records that it has read are unchanged.

        Otherwise run it again, until `retry_timeout`. An exception commits nothing. `request`
        describes the function's arguments: another under `idempotency_key` is a conflict.
        """
        return await self._committer.run_transaction(function, idempotency_key, request)

    async def edit_message(self, post: str, content: Content) -> Committed:
        """Replace the content of this person's message, whose post has the event id `post`."""
        return await self.send_action(await self._refer_to_message("message.edit", post), content)

    async def redact_message(self, post: str) -> Committed | None:
        """Erase a message and its edits. A circle's admin can redact anyone's.

        A closed realm makes no commit, so there it returns `None` once the body reads as redacted.
        """
        try:
            return await self.send_action(await self._refer_to_message("message.redact", post))
        except UnknownOutcomeError as error:
            is_closed = getattr(error.reason, "code", None) == "realm_closed"
            if is_closed and await self._wait_until_redacted(post):
                return None
            raise

    async def create_circle(self, name: str) -> "Circle":
        """Create a child circle that the signer owns. No visible child may have that name."""
        descriptor = create_descriptor(name)
        # The check must cover the circles of other clients.
        head = await self._session.get_station_head()
        views = (await self._session.fetch_json("/circles"))["circles"]
        if any((view["parent"], view["name"]) == (self.id, name) for view in views):
            raise RealmlogError("invalid_request", f"circle {name!r} already exists")
        action = {"type": "circle.create"}
        draft = Draft(self.id, action, descriptor, checked_commit=head["commit_number"])
        committed = await self._writer.enqueue_draft(draft)
        return Circle(self._session, self._writer, committed.event_id)

    async def add_member(self, member: Identity, role: Role = "writer") -> Committed:
        """Add `member`, who must be in the parent circle if there is one."""
        return await self.send_action({"type": "member.add", "member": member, "role": role})

    async def remove_member(self, member: Identity) -> Committed:
        """Remove `member` from this circle and its descendants."""
        return await self.send_action({"type": "member.remove", "member": member})

    def subscribe(
        self,
        after: str | None = None,
        *,
        all_circles: bool = False,
        on_stale: StaleHandler | None = None,
    ) -> AsyncGenerator[Event, None]:
        """Yield each event after the cursor `after` once, in order, across node failures.

        With `all_circles`, include every circle of the realm that the signer may read. `on_stale`
        gets the reason when committed events may be delayed, and `None` when that has ended.
        """
        return follow_events(self._session, None if all_circles else self.id, after, on_stale)

    async def list_events(
        self,
        *,
        limit: int = 1000,
        newest_first: bool = False,
        after: str | None = None,
        before: str | None = None,
        author: Identity | None = None,
        action: str | None = None,
        since: int | datetime | None = None,
        until: int | datetime | None = None,
        message: str | None = None,
        all_circles: bool = False,
    ) -> EventPage:
        """Return the first `limit` events between the cursors `after` and `before` that match.

        `author` includes the person's agents, and `action` is a type such as `message.post`. The
        commit time is at least `since` and below `until`, each an aware datetime or milliseconds
        since the Unix epoch. `message` is a post's event id, and selects the post, its edits and
        its redaction.
        """
        return await fetch_events(
            self._session,
            limit,
            newest_first=newest_first,
            after=after,
            before=before,
            circle=None if all_circles else self.id,
            author=author and f"{author['person']}@{author['organization']}",
            action=action,
            since=encode_time_bound("since", since),
            until=encode_time_bound("until", until),
            message=message,
        )

    async def get_event(self, event_id: str) -> Event:
        """Return an event of the realm, or fail with `not_found` as of the station's head."""
        path = f"/events/{parse_id('event id', event_id)}"
        try:
            detail = await self._session.fetch_json(path)
        except RealmlogError as error:
            if error.code not in ("not_found", "unverified_absence"):
                raise
            await self._session.get_station_head()
            detail = await self._session.fetch_json(path)
        return parse_event(detail["event"])

    async def get_record(self, key: str) -> Record | None:
        """Read a record, and verify the station's proof of its value or absence."""
        return await fetch_record(self._session, self.id, key, await self.hash_record_key(key))

    async def list_records(self, prefix: str = "") -> list[Record]:
        """Return the records whose key starts with `prefix`, sorted by key, without proofs."""
        return (await self.list_record_page(prefix, limit=sys.maxsize)).records

    async def list_record_page(
        self, prefix: str = "", *, limit: int = 1000, after: str | None = None
    ) -> RecordPage:
        """Like `list_records`, for the first `limit` records after another page's `next`.

        A page is of one commit, so a concurrent write can make it longer or shorter.
        """
        records, _, token = await fetch_records(self._session, self.id, prefix, limit, after)
        return RecordPage(list(records.values()), token)

    def watch_records(
        self, prefix: str = "", *, on_stale: StaleHandler | None = None
    ) -> AsyncGenerator[Record, None]:
        """Yield the records whose key starts with `prefix`, then every change, with no gap."""
        return follow_records(self._session, self.id, prefix, on_stale)

    async def put_record(
        self,
        key: str,
        value: Content,
        *,
        expected: ExpectedVersion | None = None,
        hold_until: int | None = None,
        override_hold: bool = False,
        protection: WritePolicy | None = None,
    ) -> Committed:
        """Write a record whose version is `expected`. Without `hold_until`, end any own hold.

        `expected` is required for a record that this client has read or claimed. For any other, the
        default is `"any"`, which overwrites.

        `protection` restricts the record's writers until it is deleted. It fails with `not_author`
        unless this put creates the record, or this person has set its current protection.
        """
        check_record_key(key)
        if protection is not None:
            hold = None
            if hold_until is not None:
                hold = max(0, hold_until - await self._session.get_realm_time()) / 1000
            put = Put(key, value, expected=expected, hold=hold, override_hold=override_hold)
            return await self._committer.commit_operations(put, Protect(key, protection))
        return await self._write_record(
            key, encode_content(value), expected, hold_until, override_hold
        )

    async def delete_record(
        self, key: str, *, expected: ExpectedVersion | None = None, override_hold: bool = False
    ) -> Committed:
        """Delete a record whose version is `expected`, which has the default of `put_record`."""
        return await self._write_record(key, None, expected, None, override_hold)

    async def reserve_record(self, key: str, policy: WritePolicy | None) -> Committed:
        """As an admin, restrict the writers of a record that does not exist. `None` ends that."""
        return await self._committer.commit_operations(Reserve(key, policy))

    async def get_reservation(self, key: str) -> StoredPolicy | None:
        """Return the reservation of `key`, whether or not its record exists."""
        response = await self._session.fetch_json(f"/circles/{self.id}/record", key=key)
        reservation: StoredPolicy | None = response.get("reservation")
        return reservation

    async def set_max_hold(self, max_hold: float) -> Committed:
        """As an admin, limit the later holds and delays in this circle. The default is 31 days."""
        action = {"type": "circle.set_max_hold", "max_hold_ms": round(max_hold * 1000)}
        return await self._committer.commit_operations(BodilessAction(action))

    async def claim_next(
        self,
        prefix: str = "",
        *,
        hold: float,
        max_attempts: int = DEFAULT_MAX_ATTEMPTS,
        timeout: float = 0,
    ) -> Task | None:
        """Hold the oldest free record of `prefix`. Return `None` if there is none within `timeout`.

        A task is dead once its claim number `max_attempts` has ended without its completion.
        """
        tasks = await claim_free_tasks(self._committer, prefix, 1, hold, max_attempts, timeout)
        return tasks[0] if tasks else None

    async def claim_tasks(
        self,
        prefix: str = "",
        *,
        limit: int,
        hold: float,
        max_attempts: int = DEFAULT_MAX_ATTEMPTS,
        timeout: float = 0,
    ) -> list[Task]:
        """Like `claim_next`, for up to `limit` tasks."""
        return await claim_free_tasks(self._committer, prefix, limit, hold, max_attempts, timeout)

    async def complete_task(
        self, task: Task, operations: Sequence[Operation] = ()
    ) -> CommittedTransaction | None:
        """Delete `task` and commit `operations` together. Return `None` if the claim is lost.

        It is lost once it was released, or the task has been claimed or written since.
        """
        return await complete_claimed_task(self._committer, task, operations)

    async def extend_task(self, task: Task, *, hold: float) -> bool:
        """Hold `task` for `hold` seconds from now. Return `False` if the claim is lost."""
        return await change_task(self._committer, "extend", task, hold)

    async def release_task(self, task: Task, *, delay: float = 0) -> bool:
        """Let workers claim `task` after `delay`. Return `False` if the claim is lost."""
        return await change_task(self._committer, "release", task, delay or None)

    async def list_dead_tasks(self, prefix: str = "", *, limit: int = sys.maxsize) -> list[Record]:
        """Return the records whose last attempt has ended, in no particular order."""
        return await fetch_dead_tasks(self._committer, prefix, limit)

    async def retry_task(self, record: Record) -> bool:
        """Make a dead task the newest of its queue. Return `False` if it is outdated or held."""
        # A worker can extend its ended hold, and a station of 0.3.0 lets that actor write.
        head = await self._session.get_station_head()
        current = await self.get_record(record.key)
        if current and (current.hold_until or 0) > await self._session.get_realm_time():
            return False
        replaced = await self._replace_record(
            record.key, record.version, record.get_bytes(), None, head["commit_number"]
        )
        return replaced is not None

    async def update_record(
        self, record: Record, value: Content, *, hold: float | None = None
    ) -> Record | None:
        """Compare and set. Return `None` if `record` is outdated or another actor holds it.

        This client's own `extend_hold` does not outdate `record`.
        """
        version = self._session.seen_versions.get_extended_version(
            (self.id, record.key), record.version
        )
        return await self._replace_record(record.key, version, value, hold)

    async def _replace_record(
        self,
        key: str,
        version: int,
        value: Content,
        hold: float | None,
        checked_commit: int | None = None,
    ) -> Record | None:
        check_record_key(key)
        hold_until = None
        if hold is not None:
            hold_until = await self._session.get_realm_time() + round(hold * 1000)
        try:
            committed = await self._write_record(
                key, encode_content(value), version, hold_until, False, checked_commit
            )
        except RealmlogError as error:
            if error.code in ("version_conflict", "record_held"):
                return None
            raise
        return Record(key, encode_content(value), committed.version, hold_until)

    async def claim_record(self, record: Record, *, hold: float) -> Record | None:
        """Hold `record` for `hold` seconds. Return `None` if it is outdated or anyone holds it."""
        # The station lets a holder write, so it cannot separate workers that share a credential.
        if (record.hold_until or 0) > await self._session.get_realm_time():
            return None
        return await self._replace_record(record.key, record.version, record.get_bytes(), hold)

    async def extend_hold(self, record: Record, *, hold: float) -> Record | None:
        """Hold a claimed `record` for `hold` seconds from now. Return `None` if it is outdated."""
        seen_versions, record_id = self._session.seen_versions, (self.id, record.key)
        version = seen_versions.get_extended_version(record_id, record.version)
        extended = await self._replace_record(record.key, version, record.get_bytes(), hold)
        if extended is not None:
            seen_versions.observe_extension(record_id, version, extended.version)
        return extended

    def claim_records(
        self, is_pending: Callable[[Record], bool], *, hold: float, prefix: str = ""
    ) -> AsyncGenerator[Record, None]:
        """Claim and yield pending records one at a time, including those whose hold has ended.

        Complete each with `update_record`, which fails if another agent has claimed it since.
        """
        return claim_pending_records(
            self.watch_records(prefix),
            is_pending,
            lambda record: self.claim_record(record, hold=hold),
            self._session.get_realm_time,
        )

    async def explain_action(
        self,
        action: Literal[
            "read",
            "message.post",
            "record.put",
            "record.delete",
            "record.check",
            "record.protect",
            "record.reserve",
        ]
        | Fields,
        *,
        key: str | None = None,
        idempotency_key: str | None = None,
    ) -> Explanation:
        """Ask whether `action` would be allowed, and if not why. `key` selects a record."""
        fields: Fields = {"type": action} if isinstance(action, str) else action
        if isinstance(action, str) and action.startswith("record."):
            fields = create_record_action(
                action, ZERO_HASH if key is None else await self.hash_record_key(key)
            )
            if action in ("record.protect", "record.reserve"):
                fields["policy"] = encode_policy(WritePolicy())
        session = self._session
        body = {
            "realm": self.realm_id,
            "circle": self.id,
            "action": None if action == "read" else fields,
            "min_commit": session.min_commit,
        }
        if idempotency_key is not None:
            body["idempotency_key"] = await hash_key(session, idempotency_key)
        signer, request = session.signer, Request("/v1/explain", {}, body)
        while True:
            credential = signer.get_credential()
            explanation: Explanation = await signer.fetch_json(session.connection, request)
            error = explanation["error"]
            if not (error and await signer.wait_for_renewal(credential, error["code"])):
                return explanation

    async def _write_record(
        self,
        key: str,
        value: bytes | None,
        expected: ExpectedVersion | None,
        hold_until: int | None,
        override_hold: bool,
        checked_commit: int | None = None,
    ) -> Committed:
        """Put `value`, or delete the record if it is `None`."""
        seen_versions, record = self._session.seen_versions, (self.id, key)
        if expected is None:
            expected = seen_versions.select_default_version(record)
        action_type = "record.delete" if value is None else "record.put"
        hashed_key = await self.hash_record_key(key)
        action = create_record_action(action_type, hashed_key, expected, hold_until, override_hold)
        body = RECORD_BODY.encode({"key": key, "value": value or b""})
        draft = Draft(self.id, action, body, checked_commit=checked_commit)
        committed = await self._writer.enqueue_draft(draft)
        seen_versions.observe_write(record, is_held=hold_until is not None)
        return committed

    async def _wait_until_redacted(self, post: str) -> bool:
        """Return `False` if a read fails or `retry_timeout` passes first."""
        backoff = self._session.connection.start_backoff()
        try:
            while (await self.get_event(post)).body_status != "redacted":
                if not await backoff.wait():
                    return False
        except RealmlogError:
            return False
        return True

    async def _refer_to_message(self, action_type: str, post: str) -> Fields:
        """An action with another author or circle than the post's would name no message."""
        event = await self.get_event(post)
        if (event.action["type"], event.circle) != ("message.post", self.id):
            raise RealmlogError(
                "invalid_request", f"event {post} is not a post in circle {self.id}"
            )
        author = {"organization": event.author["organization"], "person": event.author["person"]}
        return {"type": action_type, "author": author, "post": event.event_id}

    async def hash_record_key(self, key: str) -> str:
        """Hash `key` with the circle's secret, as actions and the state hold it."""
        encode_text("the key", key)
        if self._secret is None:
            # Concurrent callers share one request, and a failed request is not reused.
            if self._secret_request is None or self._secret_request.done():
                self._secret_request = asyncio.create_task(self._fetch_secret())
            self._secret = await asyncio.shield(self._secret_request)
        return hash_record_key(self._secret, key)

    async def _fetch_secret(self) -> str:
        backoff = self._session.connection.start_backoff()
        has_station_head = False
        while True:
            circles = (await self._session.fetch_json("/circles"))["circles"]
            view = next((view for view in circles if view["id"] == self.id), None)
            if view is None and not has_station_head:
                await self._session.get_station_head()
                has_station_head = True
                continue
            if view is None:
                raise RealmlogError("not_circle_member", f"circle {self.id} is not visible")
            if view["secret"] is not None:
                return str(view["secret"])
            if view["name"] is not None:
                raise RealmlogError(
                    "out_of_scope", f"the scope excludes records of circle {self.id}"
                )
            message = f"the node has not received the secret of circle {self.id}"
            await backoff.wait_or_raise(RealmlogError("replica_behind", message, retryable=True))
