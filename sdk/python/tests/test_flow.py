"""The bound on waiting writes, and the retry budget."""

import asyncio

import pytest
from support import expect_error, read_log
from test_faults import create_rejection

import realmlog
from realmlog import backlog


async def test_full_backlog_refuses_content_but_not_membership_changes(alice, circle, monkeypatch):
    monkeypatch.setattr(backlog, "MAX_BACKLOG_BYTES", 10)
    posts = [asyncio.create_task(circle.post_message("12345")) for _ in range(3)]
    action = {"type": "member.set_role", "member": alice.credential.identity, "role": "admin"}
    role_change = asyncio.create_task(circle.send_action(action))
    with expect_error("overloaded"):
        await posts.pop()
    await asyncio.gather(role_change, *posts)
    assert len(await read_log(circle, "message.post")) == 2


@pytest.mark.parametrize(
    ("commit_count", "expected"), [(50, range(5001, 15_000)), (5, range(1000, 1100))]
)
def test_backlog_under_sustained_overload_drains_within_seconds(
    monkeypatch, commit_count, expected
):
    writes, limiter = [], backlog.Backlog()
    # Each step of 10 ms offers five times the writes that it commits.
    for step in range(3000):
        now = 1e9 + step / 100
        monkeypatch.setattr(backlog.time, "monotonic", lambda now=now: now)
        try:
            for _ in range(5 * commit_count):
                writes.append((limiter.admit_write(0, is_content=True), now))
        except realmlog.RealmlogError:
            pass
        for position, queue_time in writes[:commit_count]:
            limiter.record_commit(position, queue_time)
            limiter.release_write(0)
        del writes[:commit_count]
    assert len(writes) in expected


async def test_failed_writes_probe_one_at_a_time(proxy, circle):
    clients = [realmlog.Client(proxy.client.connection, proxy.client.credential) for _ in range(20)]
    circles = [client.get_circle(circle.realm_id, circle.id) for client in clients]
    await asyncio.gather(*(item.get_head() for item in circles))
    first_attempts, probes, probe_counts = asyncio.Barrier(20), [], []

    async def fail_first_attempt(_):
        await first_attempts.wait()
        return await create_rejection("unknown", "station_unavailable")(None)

    async def fail_probe(_):
        probes.append(None)
        await asyncio.sleep(0.02)
        probe_counts.append(len(probes))
        probes.pop()
        return await create_rejection("unknown", "station_unavailable")(None)

    proxy.handlers["batch"] = [fail_first_attempt] * 20 + [fail_probe] * 5
    await asyncio.gather(*(item.post_message("once") for item in circles))
    assert probe_counts == [1] * 5
    assert len(await read_log(circle, "message.post")) == 20


@pytest.mark.parametrize("is_realm_late", [True, False])
async def test_only_an_unknown_realm_leaves_no_doubt(proxy, is_realm_late):
    await proxy.circle.put_record("key", "value")
    code = "unknown_realm" if is_realm_late else "timeout"
    proxy.handlers["batch"] = [create_rejection("unknown", code)]
    with expect_error("version_conflict" if is_realm_late else "unknown_outcome"):
        await proxy.circle.put_record("key", "value", expected="absent")
