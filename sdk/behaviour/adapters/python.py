"""Makes the calls of the behaviour cases with the Python SDK."""

import asyncio
import json
import sys
from collections.abc import Awaitable, Callable
from contextlib import aclosing
from typing import Any

from realmlog import (
    Check,
    Circle,
    Client,
    Committed,
    Connection,
    Credential,
    Delete,
    Operation,
    Post,
    Protect,
    Put,
    RealmlogError,
    Record,
    Reserve,
    Task,
    Transaction,
    WritePolicy,
)

Fields = dict[str, Any]
OPERATIONS: dict[str, Callable[..., Awaitable[Any]]] = {}
RENEWALS: dict[Client, asyncio.Task[Any]] = {}


def register_operation(function: Callable[..., Awaitable[Any]]) -> Callable[..., Awaitable[Any]]:
    OPERATIONS[function.__name__] = function
    return function


def describe_circle(circle: Circle) -> Fields:
    return {"realm": circle.realm_id, "circle": circle.id}


def describe_commit(committed: Committed) -> Fields:
    return {
        name: getattr(committed, name)
        for name in ("event_id", "commit_number", "cursor", "version")
    }


def describe_record(record: Record | None) -> Fields | None:
    return record and {
        "key": record.key,
        "value": record.text,
        "version": record.version,
        "hold_until": record.hold_until,
        "author": record.author,
        "event_id": record.event_id,
        "protection": record.protection,
        "attempt_count": record.attempt_count,
    }


def parse_record(fields: Fields) -> Record:
    value = fields["value"].encode()
    return Record(fields["key"], value, fields["version"], fields["hold_until"])


@register_operation
async def get_identity(client: Client) -> Any:
    return client.credential.identity


@register_operation
async def create_realm(client: Client, name: str) -> Any:
    return describe_circle(await client.create_realm(name))


@register_operation
async def open_circle(client: Client, path: str) -> Any:
    return describe_circle(await client.open_circle(path))


def save_credential(credential: Credential, path: str) -> Fields:
    credential.save(path)
    return {
        "grant_id": credential.grant_id,
        "expires_at": credential.expires_at,
        "lifetime": credential.lifetime,
    }


@register_operation
async def delegate_agent(client: Client, circle: Circle, path: str, lifetime: int) -> Any:
    credential = await client.delegate_agent("agent", circles=[circle], lifetime=lifetime)
    return save_credential(credential, path)


@register_operation
async def renew_grant(client: Client, path: str) -> Any:
    return save_credential(await client.renew_grant(Credential.load(path)), path)


@register_operation
async def start_renewal(client: Client, issuer_path: str) -> Any:
    issuer = Client(client.connection, issuer_path)
    RENEWALS[client] = asyncio.create_task(client.run_renewal(issuer))


@register_operation
async def join_renewal(client: Client) -> Any:
    await RENEWALS.pop(client)


@register_operation
async def revoke_grant(client: Client, grant_id: str) -> Any:
    await client.revoke_grant(grant_id)


@register_operation
async def revoke_single_grant(client: Client, grant_id: str) -> Any:
    await client.revoke_single_grant(grant_id)


@register_operation
async def invite_member(client: Client, circles: list[Fields], member: Any) -> Any:
    listed = [client.get_circle(circle["realm"], circle["circle"]) for circle in circles]
    return await client.invite_member(member, listed)


@register_operation
async def accept_realm(client: Client, reference: str) -> Any:
    return describe_circle(await client.accept_realm(reference))


@register_operation
async def create_circle(_: Client, circle: Circle, name: str) -> Any:
    return describe_circle(await circle.create_circle(name))


@register_operation
async def add_member(_: Client, circle: Circle, member: Any, role: Any) -> Any:
    return describe_commit(await circle.add_member(member, role))


@register_operation
async def wait_for_commit(_: Client, circle: Circle, commit_number: int) -> Any:
    await circle.get_head(commit_number)


@register_operation
async def post_message(_: Client, circle: Circle, text: str) -> Any:
    return describe_commit(await circle.post_message(text))


def parse_operation(fields: Fields) -> Operation:
    match fields["action"]:
        case "record.protect":
            return Protect(fields["key"], WritePolicy(**fields["policy"]))
        case "record.reserve":
            return Reserve(fields["key"], WritePolicy(**fields["policy"]))
        case "record.put":
            return Put(fields["key"], fields["value"], expected=fields.get("expect"))
        case "record.delete":
            return Delete(fields["key"], expected=fields.get("expect"))
        case "record.check":
            return Check(fields["key"], fields["expect"])
    return Post(fields["text"])


@register_operation
async def commit_transaction(
    _: Client, circle: Circle, operations: list[Fields], **options: Any
) -> Any:
    try:
        result = await circle.commit_transaction(list(map(parse_operation, operations)), **options)
    except RealmlogError as error:
        if error.operation_index is None:
            raise
        return {"code": error.code, "operation_index": error.operation_index}
    commits = list(map(describe_commit, result.operations))
    return {"id": result.id, "is_repeated": result.is_repeated, "operations": commits}


@register_operation
async def increment_counter(_: Client, circle: Circle, count: int, **options: Any) -> Any:
    """Run `count` functions at the same time, and return their sorted values, or 0 for none."""

    async def increment(transaction: Transaction) -> int:
        record = await transaction.get_record("counter")
        value = int(record.text if record else 0) + 1
        transaction.put_record("counter", str(value))
        return value

    runs = (circle.run_transaction(increment, **options) for _ in range(count))
    return sorted(result.value or 0 for result in await asyncio.gather(*runs))


@register_operation
async def run_function(_: Client, circle: Circle, steps: list[Fields], **options: Any) -> Any:
    """Return the values that the last run has read. `interference` commits during the first run."""
    interference = [parse_operation(fields) for fields in options.pop("interference", [])]

    async def run_steps(transaction: Transaction) -> list[str | None]:
        values = []
        for step in steps:
            match step["action"]:
                case "record.get":
                    record = await transaction.get_record(step["key"])
                    values.append(record and record.text)
                    if record and step.get("ends_if_present"):
                        break
                case "record.put":
                    policy = WritePolicy(**step["policy"]) if "policy" in step else None
                    transaction.put_record(step["key"], step["value"], protection=policy)
                case "record.delete":
                    transaction.delete_record(step["key"])
                case _:
                    transaction.post_message(step["text"])
        if interference:
            await circle.commit_transaction(interference)
            interference.clear()
        return values

    return {"values": (await circle.run_transaction(run_steps, **options)).value}


@register_operation
async def count_records(_: Client, circle: Circle, keys: list[str]) -> Any:
    async def count_existing(transaction: Transaction) -> int:
        return sum([await transaction.get_record(key) is not None for key in keys])

    return (await circle.run_transaction(count_existing)).value


@register_operation
async def read_transaction(_: Client, circle: Circle, after: str) -> Any:
    texts = []
    async with aclosing(circle.subscribe(after)) as subscription:
        async for event in subscription:
            texts.append(event.text)
            if not (event.transaction and event.transaction["has_more"]):
                return texts


@register_operation
async def post_concurrently(_: Client, circle: Circle, text: str, count: int) -> Any:
    await asyncio.gather(*(circle.post_message(text) for _ in range(count)))


@register_operation
async def post_to_subscribers(_: Client, circle: Circle, count: int) -> Any:
    """Deliver two messages to each of `count` subscriptions that are open at the same time."""
    start = await circle.post_message("start")
    subscriptions = [circle.subscribe(start.cursor) for _ in range(count)]
    for text in ("first", "second"):
        await circle.post_message(text)
        events = await asyncio.gather(*map(anext, subscriptions))
        assert {event.text for event in events} == {text}
    for subscription in subscriptions:
        await subscription.aclose()


@register_operation
async def read_events(_: Client, circle: Circle, count: int, after: str | None = None) -> Any:
    async with aclosing(circle.subscribe(after)) as subscription:
        events = [await anext(subscription) for _ in range(count)]
    return [
        {
            "cursor": event.cursor,
            "type": event.action["type"],
            "body_status": event.body_status,
            "text": None if event.body_status == "none" else event.text,
        }
        for event in events
    ]


@register_operation
async def edit_message(_: Client, circle: Circle, post: str, text: str) -> Any:
    return describe_commit(await circle.edit_message(post, text))


@register_operation
async def redact_message(_: Client, circle: Circle, post: str) -> Any:
    committed = await circle.redact_message(post)
    return committed and describe_commit(committed)


@register_operation
async def find_listed_realm(client: Client, realm: str) -> Any:
    return next(view for view in await client.list_realms() if view["id"] == realm)


@register_operation
async def label_person(client: Client, person: Any, text: str) -> Any:
    return await client.label_person(person, text)


@register_operation
async def get_current_cursors(client: Client) -> Any:
    return await client.get_current_cursors()


@register_operation
async def read_all_realms(client: Client, cursors: dict[str, str], count: int) -> Any:
    posts: list[Fields] = []
    async with aclosing(client.subscribe_to_all_realms(cursors)) as events:
        while len(posts) < count:
            realm, event = await anext(events)
            if event.action["type"] == "message.post":
                posts.append({"realm": realm, "text": event.text})
    return sorted(posts, key=lambda post: post["text"])


@register_operation
async def resume_all_realms(client: Client, cursors: dict[str, str], count: int) -> Any:
    texts: list[str] = []
    async with aclosing(client.subscribe_to_all_realms(cursors)) as events:
        while len(texts) < count:
            realm, event = await anext(events)
            cursors[realm] = event.cursor
            if event.action["type"] == "message.post":
                texts.append(str(event.text))
    return {"texts": texts, "cursors": cursors}


@register_operation
async def wait_for_stale_reason(_: Client, circle: Circle) -> Any:
    reasons: asyncio.Queue[str | None] = asyncio.Queue()

    async def read_subscription() -> None:
        async for _ in circle.subscribe(on_stale=reasons.put_nowait):
            pass

    task = asyncio.create_task(read_subscription())
    try:
        return await reasons.get()
    finally:
        task.cancel()


@register_operation
async def list_events(_: Client, circle: Circle, **options: Any) -> Any:
    page = await circle.list_events(**options)
    texts = [event.text for event in page.events]
    return {"texts": texts, "cursor": page.cursor, "has_more": page.has_more}


@register_operation
async def put_record(_: Client, circle: Circle, key: str, value: str, **options: Any) -> Any:
    return describe_commit(await circle.put_record(key, value, **options))


@register_operation
async def share_name(client: Client, realm: str, text: str) -> Any:
    return await client.share_name(realm, text)


@register_operation
async def get_newest_author(_: Client, circle: Circle) -> Any:
    return (await circle.list_events(newest_first=True, limit=1)).events[0].author


@register_operation
async def delete_record(_: Client, circle: Circle, key: str, **options: Any) -> Any:
    return describe_commit(await circle.delete_record(key, **options))


@register_operation
async def list_keys(_: Client, circle: Circle) -> Any:
    return [record.key for record in await circle.list_records()]


@register_operation
async def list_record_page(_: Client, circle: Circle, **options: Any) -> Any:
    page = await circle.list_record_page(**options)
    return {"keys": [record.key for record in page.records], "next": page.next}


@register_operation
async def claim_record(_: Client, circle: Circle, record: Fields, seconds: float) -> Any:
    return describe_record(await circle.claim_record(parse_record(record), hold=seconds))


@register_operation
async def extend_hold(_: Client, circle: Circle, record: Fields, seconds: float) -> Any:
    return describe_record(await circle.extend_hold(parse_record(record), hold=seconds))


@register_operation
async def update_record(_: Client, circle: Circle, record: Fields, value: str) -> Any:
    return describe_record(await circle.update_record(parse_record(record), value))


@register_operation
async def get_record(_: Client, circle: Circle, key: str) -> Any:
    return describe_record(await circle.get_record(key))


@register_operation
async def put_protected_record(
    _: Client, circle: Circle, key: str, value: str, policy: Fields
) -> Any:
    committed = await circle.put_record(
        key, value, expected="any", protection=WritePolicy(**policy)
    )
    return describe_commit(committed)


@register_operation
async def reserve_record(_: Client, circle: Circle, key: str, policy: Fields | None = None) -> Any:
    await circle.reserve_record(key, None if policy is None else WritePolicy(**policy))
    return await circle.get_reservation(key)


@register_operation
async def set_max_hold(_: Client, circle: Circle, seconds: float) -> Any:
    await circle.set_max_hold(seconds)


def parse_task(fields: Fields) -> Task:
    claim = {name: fields[name] for name in ("attempt_count", "claim_commit")}
    return Task(fields["key"], None, fields["version"], **claim)


@register_operation
async def claim_tasks(
    _: Client, circle: Circle, prefix: str, seconds: float, **options: Any
) -> Any:
    tasks = await circle.claim_tasks(prefix, hold=seconds, **{"limit": 1, **options})
    return [
        (describe_record(task) or {})
        | {"is_last_attempt": task.is_last_attempt, "claim_commit": task.claim_commit}
        for task in tasks
    ]


@register_operation
async def retry_task(_: Client, circle: Circle, key: str) -> Any:
    record = await circle.get_record(key)
    return record and await circle.retry_task(record)


@register_operation
async def extend_task(_: Client, circle: Circle, task: Fields, seconds: float) -> Any:
    return await circle.extend_task(parse_task(task), hold=seconds)


@register_operation
async def release_task(_: Client, circle: Circle, task: Fields, seconds: float) -> Any:
    return await circle.release_task(parse_task(task), delay=seconds)


@register_operation
async def complete_task(_: Client, circle: Circle, task: Fields, operations: list[Fields]) -> Any:
    try:
        result = await circle.complete_task(
            parse_task(task), list(map(parse_operation, operations))
        )
    except RealmlogError as error:
        return {"code": error.code, "operation_index": error.operation_index}
    return result and {"operations": list(map(describe_commit, result.operations))}


@register_operation
async def retry_dead_tasks(_: Client, circle: Circle, prefix: str) -> Any:
    records = await circle.list_dead_tasks(prefix)
    return sorted([record.key for record in records if await circle.retry_task(record)])


async def answer_request(clients: dict[str, Client], request: Fields) -> Fields:
    if "requests" in request:
        answers = (answer_request(clients, item) for item in request["requests"])
        return {"responses": await asyncio.gather(*answers)}
    settings, arguments = request["client"], request["arguments"]
    try:
        if settings["id"] not in clients:
            timeouts = {f"{name}_timeout": value for name, value in settings["timeouts"].items()}
            connection = Connection(settings["endpoints"], **timeouts)
            clients[settings["id"]] = Client(connection, settings["credential_path"])
        client = clients[settings["id"]]
        if circle := arguments.get("circle"):
            arguments["circle"] = client.get_circle(circle["realm"], circle["circle"])
        return {"result": await OPERATIONS[request["call"]](client, **arguments)}
    except Exception as error:
        code = error.code if isinstance(error, RealmlogError) else type(error).__name__
        return {"error": {"code": code, "message": str(error)}}


async def main() -> None:
    clients: dict[str, Client] = {}
    while line := await asyncio.to_thread(sys.stdin.readline):
        print(json.dumps(await answer_request(clients, json.loads(line))), flush=True)


asyncio.run(main())
