"""The example of transactions, protected records and queues."""

import asyncio
import subprocess
import sys

import bank as example
from support import expect_error, kill_leader, read_log

PAYMENT_COUNT = 45


def test_example_executes_only_payments_with_two_approvals(federation):
    output = subprocess.check_output([sys.executable, example.__file__], text=True)
    assert output.splitlines() == ["balance/alpha 4", "balance/beta -2", "balance/gamma -2"]


async def test_third_organization_changes_neither_order_nor_approval(federation):
    async with example.run_bank() as bank:
        await bank.approve_payment(0, approver_count=1)
        for key in "order/payment-0", "approval/payment-0/alpha", "approval/payment-0/beta":
            with expect_error("not_author"):
                await bank.ledgers[2].put_record(key, "alpha gamma 999999")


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
