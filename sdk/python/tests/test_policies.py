"""What the behaviour cases cannot express: protected records in watches and in functions."""

from contextlib import aclosing

from support import run_cli

from realmlog import WritePolicy

IMMUTABLE = WritePolicy(is_immutable=True)


async def test_watch_shows_the_author_and_the_erasure_of_an_immutable_value(alice, circle):
    async def put_order(transaction):
        transaction.put_record("order", "1", protection=IMMUTABLE)

    await circle.put_record("first", "0")
    async with aclosing(circle.watch_records()) as records:
        await anext(records)
        put = (await circle.run_transaction(put_order)).committed.operations[0]
        order = await anext(records)
        assert order.event_id == put.event_id
        assert order.author["person"] == alice.credential.identity["person"]
        run_cli("record", "erase", f"{circle.realm_id}/{circle.id}", "order", "-c", "alice@alpha")
        erased = await anext(records)
        assert (erased.key, erased.value, erased.version) == ("order", None, put.version)


async def test_claim_records_skips_a_protected_record(circle, monkeypatch):
    await circle.put_record("protected", "todo", protection=IMMUTABLE)
    claim_record = circle.claim_record

    async def add_open_record_after_claim(record, *, hold):
        try:
            return await claim_record(record, hold=hold)
        finally:
            if record.key == "protected":
                await circle.put_record("open", "todo", expected="absent")

    monkeypatch.setattr(circle, "claim_record", add_open_record_after_claim)
    async with aclosing(circle.claim_records(lambda _: True, hold=600)) as claims:
        assert (await anext(claims)).key == "open"
