"""After a recovery loses an `extend_hold`, a Python or TypeScript client can never compare-and-set that record again.

The claim is in the backup and its extension is lost. Each later `get_record` returns the claim's version, which
`update_record` replaces with the remembered, lost version of the extension. In the control the lost commit is a
message of the same client instead of an extension.
"""

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    build_python_command,
    build_typescript_command,
    create_realm,
    retry_cli,
    run_case,
)

EXPECTED = "after at most two errors, `get_record` followed by `update_record` commits"
PYTHON_SOURCE = """
async def main():
    async with realmlog.connect("alpha") as client:
        circle = await client.open_circle("project")
        await circle.put_record("python", "todo")
        task = await circle.claim_record(await circle.get_record("python"), hold=600)
        print("null", flush=True)
        await asyncio.to_thread(input)
        await (circle.extend_hold(task, hold=600) if sys.argv[1] == "extend" else circle.post_message("lost"))
        print("null", flush=True)
        await asyncio.to_thread(input)
        results = []
        while len(results) < 8 and "committed" not in results:
            try:
                is_committed = await circle.update_record(await circle.get_record("python"), "done")
                results.append("committed" if is_committed else "outdated")
            except realmlog.RealmlogError as error:
                results.append(error.code)
        print(json.dumps(results), flush=True)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { createInterface } from "node:readline";
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const circle = await realmlog.connect("alpha").openCircle("project");
await circle.putRecord("typescript", "todo");
const task = await circle.claimRecord(await circle.getRecord("typescript"), { holdMs: 600_000 });
console.log("null");
await lines.next();
await (process.argv[2] === "extend" ? circle.extendHold(task, { holdMs: 600_000 }) : circle.postMessage("lost"));
console.log("null");
await lines.next();
const results = [];
while (results.length < 8 && !results.includes("committed")) {
  try {
    results.push((await circle.updateRecord(await circle.getRecord("typescript"), "done")) ? "committed" : "outdated");
  } catch (error) {
    if (!(error instanceof realmlog.RealmlogError)) throw error;
    results.push(error.code);
  }
}
console.log(JSON.stringify(results));
process.exit(0);
"""


def run_scenario():
    alpha = Organization("alpha")
    create_realm("project", "alpha")
    lost_write = "post" if IS_CONTROL else "extend"
    clients = {
        "Python": SteppedClient(build_python_command(PYTHON_SOURCE, lost_write), "python.log"),
        "TypeScript": SteppedClient(build_typescript_command(TYPESCRIPT_SOURCE, lost_write), "typescript.log"),
    }
    for client in clients.values():
        client.read_result()
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    for client in clients.values():
        client.run_step()
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    retry_cli("post", "project", "recovered", "-c", "alpha")
    results = {name: client.run_step() for name, client in clients.items()}
    return all("committed" in codes[:3] for codes in results.values()), f"results of successive attempts: {results}"


run_case(run_scenario, EXPECTED)
