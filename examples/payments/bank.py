"""Moves money among the three organizations that `realmlog dev up` starts.

An order is immutable, and each organization's approval of it has a key that only its
persons can write. An approval queues a review, which any organization's payer can claim.
"""

import asyncio
import subprocess
import sys
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field

import payer

import realmlog
from realmlog import Protect, Put, Reserve, WritePolicy

CONTEXTS = ["alice@alpha", "bob@beta", "carol@gamma"]


@dataclass
class Bank:
    """`ledgers` has the one circle as each organization's person sees it."""

    ledgers: list[realmlog.Circle]
    organization_ids: list[str]
    payers: list[subprocess.Popen[bytes]] = field(default_factory=list)

    def start_payer(self, context: str) -> None:
        command = [sys.executable, payer.__file__, context, self.ledgers[0].realm_id]
        self.payers.append(subprocess.Popen([*command, *self.organization_ids]))

    def kill_payers(self) -> None:
        while self.payers:
            with self.payers.pop() as process:
                process.kill()

    async def create_order(self, name: str, text: str) -> None:
        operations: list[realmlog.Operation] = [
            Put(f"order/{name}", text, expected="absent"),
            Protect(f"order/{name}", WritePolicy(is_immutable=True)),
        ]
        for organization, writer in zip(payer.ORGANIZATIONS, self.organization_ids, strict=True):
            policy = WritePolicy([writer], excludes_agents=True, is_immutable=True)
            operations.append(Reserve(f"approval/{name}/{organization}", policy))
        await self.ledgers[0].commit_transaction(operations, idempotency_key=name)

    async def approve_payment(self, index: int, approver_count: int = 2) -> None:
        name = f"payment-{index}"
        source, target = (payer.ORGANIZATIONS[(index + offset) % 3] for offset in (0, 1))
        text = f"{source} {target} {index + 1}"
        await self.create_order(name, text)
        for approver in ((index + offset) % 3 for offset in range(approver_count)):
            suffix = f"{name}/{payer.ORGANIZATIONS[approver]}"
            operations = [Put(f"approval/{suffix}", text), Put(f"review/{suffix}", name)]
            await self.ledgers[approver].commit_transaction(operations, idempotency_key=suffix)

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
        ledgers = [person.get_circle(ledger.id) for person in people]
        head = await ledger.get_head()
        for circle in ledgers:
            await circle.get_head(min_commit=head["commit_number"])
        bank = Bank(ledgers, [person.credential.identity["organization"] for person in people])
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
