"""A listing of several pages keeps its total in the Python and TypeScript SDKs while transactions move money."""

import subprocess

from harness import create_organization, create_realm, run_case
from harness.sdk_clients import build_python_command, build_typescript_command

PYTHON_SOURCE = """
    async def sum_listings():
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle("python")
            for prefix in "abc":
                await circle.commit_transaction([realmlog.Put(f"{prefix}{index}", "0") for index in range(800)])
            async def move_money():
                for amount in range(10**6):
                    puts = [realmlog.Put("a0", str(-amount), expected="any"), realmlog.Put("c99", str(amount), expected="any")]
                    await circle.commit_transaction(puts)
            writer = asyncio.create_task(move_money())
            for _ in range(15):
                print(sum(int(record.text) for record in await circle.list_records()))
            assert writer.cancel()
    asyncio.run(sum_listings())
"""
TYPESCRIPT_SOURCE = """
    const circle = await realmlog.connect("alpha").openCircle("typescript");
    const put = (key, value) => ({ action: "record.put", key, value: String(value), expected: "any" });
    for (const prefix of "abc") {
      await circle.commitTransaction(Array.from({ length: 800 }, (_, index) => put(prefix + index, 0)));
    }
    (async () => {
      for (let amount = 0; ; amount++) await circle.commitTransaction([put("a0", -amount), put("c99", amount)]);
    })();
    for (let count = 0; count < 15; count++) {
      console.log((await circle.listRecords()).reduce((sum, record) => sum + Number(record.text), 0));
    }
    process.exit(0);
"""


def run_scenario():
    create_organization("alpha")
    create_realm("python", "alpha")
    create_realm("typescript", "alpha")
    commands = [build_python_command(PYTHON_SOURCE), build_typescript_command(TYPESCRIPT_SOURCE)]
    sums = [subprocess.check_output(command, text=True).split() for command in commands]
    return sums == [["0"] * 15] * 2, str(sums)


run_case(run_scenario, "every listing adds up to 0")
