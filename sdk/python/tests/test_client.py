"""The public API against a running federation."""

import asyncio
import json
import subprocess
import sys
import time
from contextlib import aclosing
from datetime import datetime, timedelta, timezone

from support import expect_error, kill_leader, read_log, run_cli

import realmlog
from realmlog import all_realms


async def create_agent(issuer, circle, actions, name="agent", **options):
    credential = await issuer.delegate_agent(name, circles=[circle], actions=actions, **options)
    agent = realmlog.Client(issuer.connection, credential)
    agent_circle = agent.get_circle(circle.realm_id, circle.id)
    await agent_circle.get_head((await circle.get_head())["commit_number"])
    return agent, agent_circle


async def test_records_are_compared_set_and_proven(circle):
    key = "a/é &+%2F?#"
    assert await circle.get_record(key) is None
    committed = await circle.put_record(key, b"\xff\0", expected="absent")
    assert await circle.get_record(key) == realmlog.Record(key, b"\xff\0", committed.version)
    with expect_error("version_conflict"):
        await circle.put_record(key, "other", expected=committed.version + 1)
    await circle.delete_record(key, expected=committed.version)
    assert await circle.list_records() == []


async def test_invalid_write_does_not_fail_its_batch(circle):
    large = bytes(1024 * 1024)
    oversized, malformed, *valid = await asyncio.gather(
        circle.post_message(large + b"x"),
        circle.send_action({"type": "message.send"}),
        circle.post_message(""),
        *(circle.post_message(large) for _ in range(9)),
        return_exceptions=True,
    )
    assert (oversized.code, malformed.code) == ("body_too_large", "invalid_request")
    events = {event.event_id: event.content for event in await read_log(circle, "message.post")}
    assert [events[committed.event_id] for committed in valid] == [b""] + [large] * 9


async def test_invalid_configuration_and_names(alice, tmp_path):
    with expect_error("invalid_request"):
        realmlog.Connection(["http://node.invalid"])
    with expect_error("invalid_request"):
        realmlog.connect("nobody")
    with expect_error("invalid_request"):
        realmlog.connect(credential=tmp_path / "missing.json")
    with expect_error("not_found"):
        await alice.open_circle("duplicate")
    first, _ = [await alice.create_realm("duplicate") for _ in range(2)]
    with expect_error("invalid_request"):
        await alice.open_circle("duplicate")
    with expect_error("invalid_request"):
        await alice.create_realm(first.id)
    assert (await alice.open_circle(first.id)).id == first.id


async def test_hold_excludes_other_agents_until_it_ends(alice, circle):
    _, other = await create_agent(alice, circle, ["read", "record.put"])
    await circle.put_record("task", "todo")
    claimed = await circle.claim_record(await circle.get_record("task"), hold=600)
    assert await circle.get_record("task") == claimed
    assert await other.claim_record(claimed, hold=600) is None
    explanation = await other.explain_action("record.put", key="task")
    assert explanation["error"]["code"] == "record_held"
    shortened = await circle.extend_hold(claimed, hold=0.5)
    async with aclosing(other.claim_records(lambda _: True, hold=600)) as claims:
        reclaimed = await anext(claims)
    assert await circle.update_record(shortened, "late") is None
    assert (await other.update_record(reclaimed, "done")).text == "done"


async def test_sub_agent_is_limited_and_revoked_with_its_parent(alice, circle):
    parent, _ = await create_agent(alice, circle, ["read", "message.post"], "parent")
    _, child = await create_agent(parent, circle, ["read", "message.post", "record.put"], "child")
    committed = await child.post_message("hello")
    assert (await child.get_event(committed.event_id)).author["agent_name"] == "child"
    with expect_error("out_of_scope"):
        await child.put_record("key", "value")
    explanation = await child.explain_action("record.put")
    assert (explanation["rule"], explanation["failing_link"]["name"]) == ("V8", "parent")
    assert (await child.explain_action("read"))["allowed"]
    subscription = child.subscribe()
    await anext(subscription)
    await alice.revoke_grant(parent.credential.grant_id)
    with expect_error("grant_revoked"):
        await child.post_message("late")
    with expect_error("grant_revoked"):
        [event async for event in subscription]


async def test_renewal_fails_no_write_or_subscription(alice, circle):
    agent, agent_circle = await create_agent(alice, circle, ["read", "message.post"], lifetime=6)
    first_grant = agent.credential.grant
    renewal = asyncio.create_task(agent.run_renewal(alice, lifetime=10))
    async with aclosing(agent_circle.subscribe()) as subscription:
        await anext(subscription)
        while time.time() < first_grant["expires_at"] / 1000 + 1:
            committed = await agent_circle.post_message("heartbeat")
            event = await anext(subscription)
            assert (event.event_id, event.author["agent"]) == (
                committed.event_id,
                first_grant["agent"],
            )
    assert renewal.cancel()
    with expect_error("invalid_request"):
        await agent.renew_grant(agent.credential)


async def test_client_follows_a_credential_file_that_the_cli_renews(alice, circle, tmp_path):
    path = tmp_path / "agent.json"
    credential = await alice.delegate_agent("file", circles=[circle], actions=["message.post"])
    credential.save(path)
    assert path.stat().st_mode & 0o777 == 0o600
    async with realmlog.connect(credential=path) as agent:
        run_cli("grant", "renew", str(path), "--lifetime", "2h")
        await alice.revoke_single_grant(credential.grant_id)
        await agent.get_circle(circle.realm_id, circle.id).post_message("renewed")
        assert agent.credential.grant_id != credential.grant_id


def test_unclosed_iterators_exit_without_warnings(federation):
    program = """
import asyncio, realmlog
async def main():
    async with realmlog.connect() as client:
        circle = await client.create_realm("unclosed")
        await circle.put_record("key", "value")
        iterators = [circle.subscribe(), circle.watch_records(), circle.claim_records(bool, hold=1)]
        print(len([await anext(iterator) for iterator in iterators]))
asyncio.run(main())
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (result.stdout, result.stderr) == ("3\n", "")


async def test_time_bounds_accept_aware_datetimes(circle):
    await circle.post_message("text")
    now, hour = datetime.now(timezone(timedelta(hours=9))), timedelta(hours=1)
    page = await circle.list_events(action="message.post", since=now - hour, until=now + hour)
    assert [event.text for event in page.events] == ["text"]
    assert (await circle.list_events(since=now + hour)).events == []
    assert (await circle.list_events(until=now - hour)).events == []
    with expect_error("invalid_request"):
        await circle.list_events(since=now.replace(tzinfo=None))


async def test_leader_failure_loses_and_repeats_nothing(circle):
    async def post_messages(writer_index):
        return [await circle.post_message(f"{writer_index}.{index}") for index in range(20)]

    async with aclosing(circle.subscribe()) as subscription:
        await anext(subscription)
        writers = asyncio.gather(*map(post_messages, range(20)))
        events = [await anext(subscription) for _ in range(50)]
        with kill_leader():
            events += [await anext(subscription) for _ in range(350)]
            confirmed = {item.event_id for items in await writers for item in items}
    assert {event.event_id for event in events} == confirmed
    assert len({event.text for event in events}) == 400
    assert events == await read_log(circle, "message.post")


async def test_stream_of_all_realms_forgets_the_oldest_left_realms(circle, monkeypatch):
    left_realms = [f"{index + 1:064x}" for index in range(all_realms.MAX_LEFT_REALMS + 2)]
    listed_realms = []

    async def follow_messages(connection, signer, create_request):
        for realm in left_realms:
            progress = {"realm": realm, "cursor": "1.0", "min_commit": 1}
            yield b"progress", json.dumps(progress | {"stale_reason": "access_ended"}).encode()
        listed_realms.extend(create_request().body["realms"])

    monkeypatch.setattr(all_realms, "follow_messages", follow_messages)
    session = circle._session
    async for _ in all_realms.follow_all_realms(
        session.connection, session.signer, lambda _: session, {circle.realm_id: "0.0"}, print
    ):
        pass
    assert listed_realms == [circle.realm_id, *left_realms[2:]]
