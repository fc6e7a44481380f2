"""Moves money among the three organizations that `realmlog dev up` starts.

Each organization approves payments in its own circle. The realm's owner can write all three, so in
production the owner is a person whom all parties trust.
"""

import asyncio
import subprocess
import sys
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field

import payer

import realmlog

CONTEXTS = ["alice@alpha", "bob@beta", "carol@gamma"]


@dataclass
class Bank:
    """`ledgers` and `approvals` have one circle per organization, as its person sees it."""

    ledgers: list[realmlog.Circle]
    approvals: list[realmlog.Circle]
    payers: list[subprocess.Popen[bytes]] = field(default_factory=list)

    def start_payer(self, context: str) -> None:
        command = [sys.executable, payer.__file__, context, self.ledgers[0].realm_id]
        self.payers.append(subprocess.Popen(command))

    def kill_payers(self) -> None:
        while self.payers:
            with self.payers.pop() as process:
                process.kill()

    async def approve_payment(self, index: int, approver_count: int = 2) -> None:
        source, target = (payer.ORGANIZATIONS[(index + offset) % 3] for offset in (0, 1))
        for offset in range(approver_count):
            circle = self.approvals[(index + offset) % 3]
            await circle.put_record(f"payment-{index}", f"{source} {target} {index + 1}")

    async def wait_for_payments(self, payment_count: int) -> None:
        while len(await self.ledgers[0].list_records("paid/")) < payment_count:
            await asyncio.sleep(0.1)


@asynccontextmanager
async def run_bank() -> AsyncIterator[Bank]:
    async with AsyncExitStack() as stack:
        people = [await stack.enter_async_context(realmlog.connect(name)) for name in CONTEXTS]
        ledger = await people[0].create_realm("payments")
        for guest in people[1:]:
            await ledger.add_member(guest.credential.identity, "writer")
        approvals = []
        for person, name in zip(people, payer.ORGANIZATIONS, strict=True):
            circle = await ledger.create_circle(name)
            for guest in people[1:]:
                role = "writer" if guest is person else "reader"
                await circle.add_member(guest.credential.identity, role)
            approvals.append(person.get_circle(ledger.id, circle.id))
        ledgers = [person.get_circle(ledger.id) for person in people]
        head = await ledger.get_head()
        for circle in ledgers:
            await circle.get_head(min_commit=head["commit_number"])
        bank = Bank(ledgers, approvals)
        stack.callback(bank.kill_payers)
        for context in CONTEXTS:
            bank.start_payer(context)
        yield bank


async def main() -> None:
    async with run_bank() as bank:
        await bank.approve_payment(99, approver_count=1)
        await asyncio.gather(*map(bank.approve_payment, range(6)))
        await bank.wait_for_payments(6)
        for account in await bank.ledgers[0].list_records("balance/"):
            print(account.key, account.text)


if __name__ == "__main__":
    asyncio.run(main())
