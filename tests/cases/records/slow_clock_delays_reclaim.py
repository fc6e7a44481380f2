"""`claim_records` waits for the end of a hold by the local clock, so a slow clock delays a dead worker's task.

Promise: SDK-4 (a dead worker's task is claimed again when its hold ends). Needs libfaketime.
Trigger: the worker's clock is 10 minutes behind, and the task has a hold of 2 s. In the control the clock is right.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    build_faketime_environment,
    build_python_command,
    build_typescript_command,
    create_realm,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)

EXPECTED = "each worker claims its task within 20 s"
PYTHON_SOURCE = """
async def main():
    async with realmlog.connect("alpha") as client:
        circle = await client.open_circle("project")
        async for task in circle.claim_records(lambda task: task.text == "todo", hold=5, prefix="Python"):
            await circle.update_record(task, "done")

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const circle = await realmlog.connect("alpha").openCircle("project");
for await (const task of circle.claimRecords((task) => task.text === "todo", { holdMs: 5000, prefix: "TypeScript" })) {
  await circle.updateRecord(task, "done");
}
"""


def list_pending_keys():
    records = run_json("record", "list", "project", "-c", "alpha")["records"]
    return [record["key"] for record in records if record["value"]["text"] == "todo"]


def run_scenario():
    Organization("alpha")
    create_realm("project", "alpha")
    environment = build_faketime_environment(FAKETIME="+0" if IS_CONTROL else "-600")
    commands = {
        "Python": build_python_command(PYTHON_SOURCE),
        "TypeScript": build_typescript_command(TYPESCRIPT_SOURCE),
    }
    for name, command in commands.items():
        run_cli("record", "put", "project", f"{name}-free", "todo", "-c", "alpha")
        run_cli("record", "put", "project", f"{name}-held", "todo", "--hold", "2s", "-c", "alpha")
        start_process(command, f"{name}.log", env=environment)
    wait_until(lambda: not list_pending_keys(), 20)
    pending_keys = list_pending_keys()
    if any(key.endswith("-free") for key in pending_keys):
        raise RuntimeError(f"a worker does not run: {[Path(f'{name}.log').read_text()[-500:] for name in commands]}")
    return not pending_keys, f"pending tasks: {pending_keys}"


run_case(run_scenario, EXPECTED)
