"""With an empty REALMLOG_CREDENTIAL or REALMLOG_CONTEXT, Python and TypeScript act as the current context's person.

`REALMLOG_CONTEXT=$WORKER python worker.py` with an unset shell variable gives the worker all rights of its person.
The CLI and the MCP server refuse both. The control sets the variables to the agent's credential and context.
"""

import os

from harness import (
    IS_CONTROL,
    Organization,
    build_python_command,
    build_typescript_command,
    create_realm,
    run_case,
    run_cli,
    run_program,
)

EXPECTED = "every client refuses the empty variable, and none reads the circle that only the person may read"
PYTHON_SOURCE = """
async def main():
    try:
        async with realmlog.connect() as client:
            print([event.text for event in (await (await client.open_circle("project/budget")).list_events(action="message.post")).events])
    except realmlog.RealmlogError as error:
        print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
try {
  const page = await (await realmlog.connect().openCircle("project/budget")).listEvents({ action: "message.post" });
  console.log(JSON.stringify(page.events.map((event) => event.text)));
} catch (error) {
  if (!(error instanceof realmlog.RealmlogError)) throw error;
  console.log(error.code);
}
process.exit(0);
"""


def run_scenario():
    Organization("alpha")
    run_cli("context", "use", "alpha")
    create_realm("project", "alpha")
    for name in ("tasks", "budget"):
        run_cli("circle", "create", f"project/{name}")
    run_cli("post", "project/budget", "private figures")
    run_cli("grant", "issue", "worker", "--circle", "project/tasks", "-o", "worker.json")
    run_cli("context", "add", "worker", "--credential", "worker.json")
    results = {}
    for variable, value in (("REALMLOG_CREDENTIAL", "worker.json"), ("REALMLOG_CONTEXT", "worker")):
        environment = dict(os.environ, **{variable: value if IS_CONTROL else ""})
        result = run_cli("events", "project/budget", env=environment, check=False)
        results[variable] = {
            "CLI": result.stdout or f"status {result.returncode}",
            "MCP": f"status {run_cli('mcp', env=environment, input='', check=False).returncode}",
            "Python": run_program(build_python_command(PYTHON_SOURCE), env=environment),
            "TypeScript": run_program(build_typescript_command(TYPESCRIPT_SOURCE), env=environment),
        }
    return "private figures" not in str(results), results


run_case(run_scenario, EXPECTED)
