"""Error codes tell an agent its person's membership and role in circles outside its scope.

`explain` checks the scope first "so that an agent learns nothing about its person's other circles". Reads and writes check
the membership and role first. In the control the person is a writer in all three circles.
"""

import json

from harness import IS_CONTROL, Organization, build_python_command, create_realm, run_case, run_cli, run_program

EXPECTED = "each operation gives the same error for every circle outside the agent's scope"
PYTHON_SOURCE = """
async def main():
    results = {}
    async with realmlog.connect(credential="worker.json") as client:
        for name, circle_id in json.loads(sys.argv[2]).items():
            circle = client.get_circle(sys.argv[1], circle_id)
            results.setdefault("explain", {})[name] = (await circle.explain_action("message.post"))["error"]["code"]
            for operation, call in {"read": circle.list_events, "post": lambda: circle.post_message("hello")}.items():
                try:
                    await call()
                    raise AssertionError(f"{operation} succeeded in circle {name}")
                except realmlog.RealmlogError as error:
                    results.setdefault(operation, {})[name] = error.code
    print(json.dumps(results))

asyncio.run(main())
"""


def run_scenario():
    alpha = Organization("alpha")
    bob = alpha.add_person("bob")
    realm = create_realm("project", "alpha", "bob", is_accepted=False)
    circles = {}
    for role in ("none", "reader", "writer"):
        circles[role] = run_cli("circle", "create", f"project/{role}", "-c", "alpha").stdout.split()[2]
        if IS_CONTROL or role != "none":
            run_cli("invite", bob, f"project/{role}", "--role", "writer" if IS_CONTROL else role, "-c", "alpha")
    run_cli("grant", "issue", "worker", "--circle", realm, "-o", "worker.json", "-c", "bob")
    results = json.loads(run_program(build_python_command(PYTHON_SOURCE, realm, json.dumps(circles))))
    return all(
        len(set(codes.values())) == 1 for codes in results.values()
    ), f"error codes by the person's role: {results}"


run_case(run_scenario, EXPECTED)
