"""`explain CIRCLE record.delete` without the optional key says "denied" to an owner who may delete every record.

The control passes the key.
"""

from harness import (
    IS_CONTROL,
    Organization,
    build_python_command,
    build_typescript_command,
    create_realm,
    run_case,
    run_cli,
    run_program,
    summarize_result,
)

EXPECTED = "every client says allowed, or asks for a key with invalid_request"
PYTHON_SOURCE = """
async def main():
    async with realmlog.connect() as client:
        try:
            print((await (await client.open_circle("project")).explain_action("record.delete", key=(sys.argv[1:] or [None])[0]))["allowed"])
        except realmlog.RealmlogError as error:
            print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const circle = await realmlog.connect().openCircle("project");
console.log(await circle.explainAction("record.delete", process.argv[2]).then(({ allowed }) => allowed, (error) => error.code));
process.exit(0);
"""


def run_scenario():
    Organization("alpha")
    run_cli("context", "use", "alpha")
    create_realm("project", "alpha")
    run_cli("record", "put", "project", "task", "todo")
    keys = ["task"] if IS_CONTROL else []
    result = run_cli("explain", "project", "record.delete", *[f"--key={key}" for key in keys], check=False)
    answers = [
        run_program(build_python_command(PYTHON_SOURCE, *keys)),
        run_program(build_typescript_command(TYPESCRIPT_SOURCE, *keys)),
    ]
    run_cli("record", "delete", "project", "task")
    has_passed = result.returncode in (0, 2) and "false" not in map(str.lower, answers)
    return has_passed, f"CLI {summarize_result(result)}; Python and TypeScript allowed: {answers}; the delete commits"


run_case(run_scenario, EXPECTED)
