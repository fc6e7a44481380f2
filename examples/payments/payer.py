"""Executes each payment that two organizations have approved. Any number of copies can run."""

import asyncio
import sys
from functools import partial

import realmlog

ORGANIZATIONS = ["alpha", "beta", "gamma"]


async def pay(
    approvals: list[realmlog.Circle], payment: realmlog.Record, transaction: realmlog.Transaction
) -> None:
    # The commit requires that no approval has changed since these reads.
    votes = [await transaction.get_record(payment.key, circle=circle) for circle in approvals]
    if sum(vote is not None and vote.text == payment.text for vote in votes) < 2:
        return
    if await transaction.get_record(f"paid/{payment.key}"):
        return
    source, target, amount = payment.text.split()
    for name, change in [(source, -int(amount)), (target, int(amount))]:
        account = await transaction.get_record(f"balance/{name}")
        transaction.put_record(f"balance/{name}", str(int(account.text if account else 0) + change))
    transaction.put_record(f"paid/{payment.key}", payment.text)
    transaction.post_message(f"paid {payment.key}")


async def main() -> None:
    async with realmlog.connect(sys.argv[1]) as client:
        ledger = await client.open_circle(sys.argv[2])
        approvals = [await client.open_circle(f"{sys.argv[2]}/{name}") for name in ORGANIZATIONS]

        async def follow_approvals(circle: realmlog.Circle) -> None:
            async for payment in circle.watch_records():
                if payment.value is not None:
                    await ledger.run_transaction(partial(pay, approvals, payment))

        await asyncio.gather(*map(follow_approvals, approvals))


if __name__ == "__main__":
    asyncio.run(main())
