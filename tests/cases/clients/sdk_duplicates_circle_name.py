"""On a lagging mirror, an SDK's `create_circle` makes a second circle of one name, so that its path stops resolving.

Promise: `create_circle` ("No visible child may have that name"); only the command line asks for the station's head.
Trigger: during a catch-up, one client creates a circle and a second client of that person then repeats the call.
The control has no backlog.
"""

import signal

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    build_python_command,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
)

EXPECTED = "the second call fails, and `tasks` still resolves"
BACKLOG_EVENT_COUNT = 300_000
PYTHON_SOURCE = """
async def create_circle():
    async with realmlog.connect("beta") as client:
        try:
            await client.get_circle(sys.argv[1]).create_circle("tasks")
        except realmlog.RealmlogError as error:
            return error.code
    await asyncio.sleep(0.2)
    return "created"

print("null", flush=True)
input()
print(json.dumps([asyncio.run(create_circle()) for _ in range(2)]), flush=True)
"""


def run_scenario():
    Organization("alpha")
    beta = Organization("beta")
    realm = create_realm("project", "alpha")
    retry_cli("invite", beta.person_reference, realm, "--role", "owner", "-c", "alpha")
    retry_cli("post", realm, "hello", "-c", "beta")
    client = SteppedClient(build_python_command(PYTHON_SOURCE, realm), "python.log")
    client.read_result()
    if not IS_CONTROL:
        beta.nodes[0].process.send_signal(signal.SIGSTOP)
        run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", input="sample\n" * BACKLOG_EVENT_COUNT)
        beta.nodes[0].process.send_signal(signal.SIGCONT)
    results = client.run_step()
    # This command waits for the catch-up.
    retry_cli("circle", "create", f"{realm}/marker", "-c", "beta", timeout_seconds=60)
    post = run_cli("post", f"{realm}/tasks", "hello", "-c", "beta", check=False)
    return post.returncode == 0, f"the calls gave {results}; a post to the path has {summarize_result(post)[:70]}"


run_case(run_scenario, EXPECTED)
