"""The example of transactions."""

import asyncio
import subprocess
import sys

import bank as example
from support import kill_leader, read_log

PAYMENT_COUNT = 45


def test_example_executes_only_payments_with_two_approvals(federation):
    output = subprocess.check_output([sys.executable, example.__file__], text=True)
    assert output.splitlines() == ["balance/alpha 4", "balance/beta -2", "balance/gamma -2"]


async def check_totals(ledger):
    while True:
        assert sum(int(account.text) for account in await ledger.list_records("balance/")) == 0
        await asyncio.sleep(0.02)


async def test_total_stays_despite_killed_payers_and_leader(federation):
    async with example.run_bank() as bank:
        checks = [asyncio.create_task(check_totals(ledger)) for ledger in bank.ledgers]
        await asyncio.gather(*map(bank.approve_payment, range(PAYMENT_COUNT)))
        await bank.wait_for_payments(5)
        bank.kill_payers()
        for context in example.CONTEXTS:
            bank.start_payer(context)
        await bank.wait_for_payments(15)
        with kill_leader():
            await bank.wait_for_payments(PAYMENT_COUNT)
        assert all(check.cancel() for check in checks), checks
        notices = [event.text for event in await read_log(bank.ledgers[0], "message.post")]
        assert sorted(notices) == sorted(f"paid payment-{index}" for index in range(PAYMENT_COUNT))
        balances = [int(account.text) for account in await bank.ledgers[0].list_records("balance/")]
        assert balances == [30, -15, -15]
