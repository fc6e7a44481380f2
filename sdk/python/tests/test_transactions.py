"""What the behaviour cases cannot express: a transaction that shares its request."""

import asyncio

from realmlog import Put, submission
from realmlog.errors import TransportError


async def test_repetition_that_a_later_event_has_overtaken_returns_the_first_receipts(
    circle, monkeypatch
):
    operations = [Put("balance", "90", expected="absent")]
    first = await circle.commit_transaction(operations, idempotency_key="invoice")
    send_batch, batch_lengths = submission.send_batch, []

    async def lose_first_response(connection, submissions):
        response = await send_batch(connection, submissions)
        batch_lengths.append(len(submissions))
        if len(batch_lengths) == 1:
            raise TransportError("node", OSError("the response was lost"), was_sent=True)
        return response

    async def post_behind_transaction():
        while not circle._writer._queue:
            await asyncio.sleep(0)
        await circle.post_message("unrelated")

    monkeypatch.setattr(submission, "send_batch", lose_first_response)
    second, _ = await asyncio.gather(
        circle.commit_transaction(operations, idempotency_key="invoice"), post_behind_transaction()
    )
    assert (batch_lengths[0], second.id, second.is_repeated) == (2, first.id, True)
