"""Lost, refused and falsified responses, injected by a proxy."""

import asyncio
import json
from contextlib import aclosing

import pytest
from aiohttp import web
from support import expect_error, read_log

from realmlog.error_codes import ERROR_CODES
from realmlog.protocol import OUTCOMES


def create_rejection(status, code):
    async def reject_request(_):
        number = next(number for number, name in ERROR_CODES.items() if name == code)
        return OUTCOMES.encode([{status: {"code": number, "message": "injected"}}])

    return reject_request


async def test_lost_response_repeats_the_same_bytes(proxy, circle):
    async def drop_response(forward_request):
        await forward_request()
        raise web.HTTPBadGateway

    proxy.handlers["batch"] = [drop_response, create_rejection("refused", "overloaded")]
    committed = await proxy.circle.post_message("once")
    assert len(proxy.batches) >= 3 and len(set(proxy.batches)) == 1
    assert [event.cursor for event in await read_log(circle, "message.post")] == [committed.cursor]


async def test_expired_event_is_replaced(proxy, circle):
    proxy.handlers["batch"] = [
        create_rejection("unknown", "timeout"),
        create_rejection("expired", "stale_basis"),
    ]
    await proxy.circle.post_message("once")
    assert proxy.batches[0] == proxy.batches[1] != proxy.batches[2]
    assert len(await read_log(circle, "message.post")) == 1


@pytest.mark.parametrize(
    ("refusal", "expected_version", "expected_code"),
    [
        ("grant_revoked", "any", "unknown_outcome"),
        ("stale_basis", "any", "unknown_outcome"),
        ("version_conflict", "absent", "unknown_outcome"),
        ("version_conflict", 1, "version_conflict"),
        ("insufficient_role", "any", "insufficient_role"),
    ],
)
async def test_refusal_after_unknown_is_never_replaced(
    proxy, refusal, expected_version, expected_code
):
    proxy.handlers["batch"] = [
        create_rejection("unknown", "timeout"),
        create_rejection("refused", refusal),
    ]
    with expect_error(expected_code):
        await proxy.circle.put_record("key", "value", expected=expected_version)
    assert len(set(proxy.batches)) == 1


async def test_outdated_basis_after_unknown_is_replaced(proxy, circle):
    proxy.handlers["batch"] = [
        create_rejection("unknown", "timeout"),
        create_rejection("refused", "role_newer_than_basis"),
    ]
    await proxy.circle.post_message("once")
    assert proxy.batches[0] == proxy.batches[1] != proxy.batches[2]
    assert len(await read_log(circle, "message.post")) == 1


async def test_event_with_an_outdated_grant_or_basis_is_replaced(proxy, alice, circle):
    renewed = await alice.delegate_agent("renewed", circles=[circle], actions=["message.post"])

    async def refuse_after_renewal(_):
        proxy.client.credential = renewed
        return await create_rejection("refused", "grant_expired")(None)

    proxy.handlers["batch"] = [
        refuse_after_renewal,
        create_rejection("refused", "role_newer_than_basis"),
    ]
    await proxy.circle.post_message("once")
    (event,) = await read_log(circle, "message.post")
    assert event.author["agent_name"] == "renewed"


async def test_false_receipts_are_not_accepted(proxy, circle):
    other = await circle.post_message("other")

    async def replay_receipt(_):
        return OUTCOMES.encode([{"committed": other.receipt}])

    async def change_header(forward_request):
        outcomes = OUTCOMES.decode(await forward_request())
        outcomes[0]["committed"]["header"]["number"] += 1
        return OUTCOMES.encode(outcomes)

    for handler in (replay_receipt, change_header):
        proxy.handlers["batch"] = [handler]
        with expect_error("unknown_outcome") as raised:
            await proxy.circle.post_message("text")
        assert raised.value.reason.code == "invalid_response"


@pytest.mark.parametrize("changes", [None, {"value": {"text": "false"}}, {"version": 1}])
async def test_false_record_is_not_accepted(proxy, changes):
    async def change_record(forward_request):
        response = json.loads(await forward_request())
        response["record"] = changes and response["record"] | changes
        return json.dumps(response).encode()

    await proxy.circle.put_record("key", "value")
    proxy.handlers["record"] = [change_record]
    with expect_error("invalid_response"):
        await proxy.circle.get_record("key")


async def test_watch_has_no_gap_or_repeat_if_records_change_between_pages(
    alice, circle, monkeypatch
):
    keys = [f"task-{index}" for index in range(1100)]
    await asyncio.gather(*(circle.put_record(key, "old") for key in keys))
    fetch_json = alice.connection.fetch_json
    unchanged_keys = [*keys, "unrelated"]

    # A page is empty while the node indexes the keys.
    async def write_after_first_records(request):
        page = await fetch_json(request)
        if request.path.endswith("/records") and page["records"]:
            writes = [circle.put_record(key, "new", expected="any") for key in unchanged_keys]
            unchanged_keys.clear()
            await asyncio.gather(*writes)
        return page

    monkeypatch.setattr(alice.connection, "fetch_json", write_after_first_records)
    values = {key: [] for key in keys}
    async with aclosing(circle.watch_records("task-")) as records:
        record = await anext(records)
        await circle.delete_record("task-0", expected="any")
        while not record.is_deleted:
            values[record.key].append(record.text)
            record = await anext(records)
    assert record.key == "task-0"
    assert {tuple(history) for history in values.values()} == {("old", "new"), ("new",)}
