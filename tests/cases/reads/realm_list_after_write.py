"""After a client's confirmed write, its own `list_realms` answers from an older commit.

`GET /v1/realms` takes no `min_commit`, and the SDKs do not compare its heads with their own positions.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_shared_realm,
    get_person_reference,
    run_case,
    run_cli,
    run_python_client,
    run_typescript_client,
    wait_until,
)

BACKLOG_EVENT_COUNT = 400_000
PYTHON_SOURCE = """
import asyncio, realmlog

async def main():
    async with realmlog.connect("python") as client:
        circle = await client.open_circle("project")
        committed = await circle.send_action({"type": "member.leave"})
        print([(committed.commit_number, realm["head"]["commit_number"], realm["role"]) for realm in await client.list_realms()])

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = realmlog.connect("typescript");
const committed = await (await client.openCircle("project")).sendAction({ type: "member.leave" });
const realms = await client.listRealms();
console.log(JSON.stringify(realms.map((realm) => [committed.commit_number, realm.head.commit_number, realm.role])));
await client.connection.close();
"""


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project")
    descriptions = {}
    for name, run_client, source in (
        ("python", run_python_client, PYTHON_SOURCE),
        ("typescript", run_typescript_client, TYPESCRIPT_SOURCE),
    ):
        run_cli("grant", "issue", name, "--credential", "beta-admin.json", "-o", f"{name}.json", "-c", "beta")
        run_cli("context", "add", name, "--credential", f"{name}.json", "--endpoint", beta.url)
        run_cli("invite", get_person_reference(name), "project", "-c", "alpha")
        wait_until(
            lambda: run_cli("realm", "accept", realm_id, "-c", name, check=False).returncode == 0,
            30,
            "the invitation",
            interval_seconds=0.1,
        )
        if not IS_CONTROL:
            beta.process.send_signal(signal.SIGSTOP)
        run_cli("post", "project", "--lines", "--file", "-", "-c", "alpha", input="sample\n" * BACKLOG_EVENT_COUNT)
        beta.process.send_signal(signal.SIGCONT)
        time.sleep(3 if IS_CONTROL else 0)
        descriptions[name] = run_client(source)
    return all(
        text == "[]" for text in descriptions.values()
    ), f"(commit of member.leave, listed head, listed role): {descriptions}"


run_case(run_scenario, "after the receipt of `member.leave`, the same client's realm list is empty")
