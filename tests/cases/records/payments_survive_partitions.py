"""The payments example keeps its total in every listing through killed payers, a killed leader and partitions.

The station's leader is killed, its next leader is partitioned, and then a member organization is.
"""

from harness import PROJECT_DIRECTORY, create_organization, find_leader, run_case
from harness.partitions import partitioned_nodes, start_peer_proxy
from harness.sdk_clients import PYTHON_SDK_DIRECTORY, SteppedClient, build_python_command

SOURCE = """
    import os
    sys.path.insert(0, sys.argv[1])
    os.environ.update(PYTHONPATH=sys.argv[2], PYTHONDONTWRITEBYTECODE="1")
    import bank as example
    example.CONTEXTS[:] = ["alpha", "beta", "gamma"]
    PAYMENTS_PER_STEP, STEP_COUNT = 9, 4

    async def collect_totals(ledger, totals):
        while True:
            totals.add(sum(int(account.text) for account in await ledger.list_records("balance/")))
            await asyncio.sleep(0.05)

    async def finish_step():
        print("null", flush=True)
        await asyncio.to_thread(sys.stdin.readline)

    async def main():
        async with example.run_bank() as bank:
            totals, count = set(), 0
            listings = [asyncio.create_task(collect_totals(ledger, totals)) for ledger in bank.ledgers]
            for _ in range(STEP_COUNT):
                await asyncio.gather(*map(bank.approve_payment, range(count, count + PAYMENTS_PER_STEP)))
                bank.kill_payers()
                await finish_step()
                for context in example.CONTEXTS:
                    bank.start_payer(context)
                count += PAYMENTS_PER_STEP
                await bank.wait_for_payments(count)
                await finish_step()
            assert all(listing.cancel() for listing in listings), listings
            posts = await bank.ledgers[0].list_events(action="message.post")
            balances = [int(account.text) for account in await bank.ledgers[0].list_records("balance/")]
            print(json.dumps([sorted(totals), len(posts.events), balances]), flush=True)
    asyncio.run(main())
"""


def run_scenario():
    station = create_organization("alpha", 3)
    (member,), (other_member,) = create_organization("beta"), create_organization("gamma")
    for node in [*station, member, other_member]:
        node.stop_server()
        start_peer_proxy(node)
        node.start_server()
        node.wait_until_ready()
    arguments = [str(PROJECT_DIRECTORY / "examples/payments"), str(PYTHON_SDK_DIRECTORY)]
    bank = SteppedClient(build_python_command(SOURCE, *arguments), "bank.log")

    # Each fault begins when a step's approvals have committed and its payers are killed, and ends after its payments.
    bank.read_result()
    leader = find_leader(station)
    leader.kill_server()
    bank.run_step()
    leader.start_server()
    leader.wait_until_ready()
    for select_node in [lambda: find_leader(station), lambda: member, lambda: other_member]:
        bank.run_step()
        partitioned_nodes.append(select_node())
        bank.run_step()
        partitioned_nodes.clear()
    result = bank.run_step()
    return result == [[0], 36, [24, -12, -12]], str(result)


run_case(run_scenario, "every listing adds up to 0, and each of 36 payments is made once")
