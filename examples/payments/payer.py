"""Executes each order that two organizations have approved. Any number of copies can run.

Usage: payer.py CONTEXT REALM ALPHA_ID BETA_ID GAMMA_ID
"""

import asyncio
import sys

import realmlog
from realmlog import Check, Post, Put

ORGANIZATIONS = ["alpha", "beta", "gamma"]
# Another payer takes over the review of one that has died after this long.
HOLD_SECONDS = 3
MAX_ATTEMPTS = 100


async def count_approvals(ledger: realmlog.Circle, name: str, order: realmlog.Record) -> int:
    """The admin who reserves the keys could name other writers, so this checks each author."""
    organizations = set()
    for approval in await ledger.list_records(f"approval/{name}/"):
        if approval.value == order.value and approval.author and not approval.author["agent"]:
            organizations.add(approval.author["organization"])
    return len(organizations & set(sys.argv[3:]))


async def build_payment(ledger: realmlog.Circle, name: str) -> list[realmlog.Operation]:
    """Return no operations if the order is paid or lacks an approval."""
    order = await ledger.get_record(f"order/{name}")
    if not order or await ledger.get_record(f"paid/{name}"):
        return []
    if await count_approvals(ledger, name, order) < 2:
        return []
    source, target, amount = order.text.split()
    operations: list[realmlog.Operation] = [
        # If another payer was faster, the put would fail with `not_author` instead of a conflict.
        Check(f"paid/{name}", "absent"),
        Put(f"paid/{name}", order.text, expected="absent"),
        realmlog.Protect(f"paid/{name}", realmlog.WritePolicy(is_immutable=True)),
        Post(f"paid {name}"),
    ]
    for owner, change in [(source, -int(amount)), (target, int(amount))]:
        account = await ledger.get_record(f"balance/{owner}")
        balance, version = (int(account.text), account.version) if account else (0, "absent")
        operations.append(Put(f"balance/{owner}", str(balance + change), expected=version))
    return operations


async def review_next_order(ledger: realmlog.Circle) -> None:
    task = await ledger.claim_next(
        "review/", hold=HOLD_SECONDS, max_attempts=MAX_ATTEMPTS, timeout=60
    )
    while task:
        try:
            await ledger.complete_task(task, await build_payment(ledger, task.text))
            return
        except realmlog.RealmlogError as error:
            # Another payment has paid the order or changed a balance since they were read.
            if error.code != "version_conflict":
                raise


async def main() -> None:
    async with realmlog.connect(sys.argv[1]) as client:
        ledger = await client.open_circle(sys.argv[2])
        while True:
            try:
                await review_next_order(ledger)
            except realmlog.RealmlogError as error:
                # A review that has not committed is claimed again when its hold ends.
                if not (error.retryable or error.code == "unknown_outcome"):
                    raise


if __name__ == "__main__":
    asyncio.run(main())
