"""After an abandoned claim, `claim` no longer checks that the value is the one last read, so a finished task is overwritten.

The remembered claim outranks every later read, also after its hold has ended, and a claim has no value fingerprint.
"""

import time

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("context", "use", "alpha")
    run_cli("realm", "create", "project")
    for name in ("first", "second"):
        run_cli("grant", "issue", name, "-o", f"{name}.json")
    first, second = (["--credential", f"{name}.json", "--worker", name] for name in ("first", "second"))
    server = McpServer("--credential", "first.json")

    def run_command(action, key, *values):
        return (
            run_cli(
                "record",
                action,
                "project",
                key,
                *values,
                *(["--hold", "1s"] if action == "claim" else []),
                *first,
                check=False,
            ).returncode
            == 0
        )

    def call_tool(action, key, *values):
        options = {"claim": {"hold_seconds": 1}, "get": {}, "put": dict(zip(["value"], values))}[action]
        return "error" not in server.call_tool(action, circle="project", key=key, **options)

    descriptions, has_passed = [], True
    for key, run_action in (("cli", run_command), ("mcp", call_tool)):
        run_cli("record", "put", "project", key, "todo", "--worker", "coordinator")
        if not IS_CONTROL:
            assert run_action("get", key) and run_action("claim", key)
            time.sleep(2)  # The work fails, and the hold ends.
        assert run_action("get", key)  # It reads "todo".
        run_cli("record", "claim", "project", key, *second)
        run_cli("record", "put", "project", key, "done by second", *second)
        is_claimed = run_action("claim", key)
        if is_claimed:
            run_action("put", key, "done by first")
        has_passed &= not is_claimed
        value = run_cli("record", "get", "project", key, "--worker", "coordinator").stdout
        descriptions.append(f"{key}: the claim {'succeeded' if is_claimed else 'failed'}, and the value is {value!r}")
    return has_passed, "; ".join(descriptions)


run_case(run_scenario, "a claim fails if the value differs from the one last read, so 'done by second' stays")
