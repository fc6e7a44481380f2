"""A client retries an event while its realm is transferred, recovered at the next station, and returned.

The recovered station commits a delayed copy, and the retry gets that receipt under a certificate that the client knows.
The control recovers no station.
"""

import json
import subprocess

from harness import (
    IS_CONTROL,
    FaultProxy,
    Organization,
    build_cli_command,
    build_python_command,
    build_typescript_command,
    create_realm,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
    start_process,
    transfer_realm,
    wait_for_head,
    wait_until,
)

PYTHON_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]], retry_timeout=600), "alpha.json") as client:
        committed = await client.get_circle(sys.argv[2]).post_message("python")
        print(json.dumps({"commit_number": committed.commit_number}))

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]], { retryTimeoutMs: 600000 }), "alpha.json");
console.log(JSON.stringify({ commit_number: (await client.getCircle(process.argv[3]).postMessage("typescript")).commit_number }));
"""
COMMANDS = {
    "python": lambda url, realm: build_python_command(PYTHON_SOURCE, url, realm),
    "typescript": lambda url, realm: build_typescript_command(TYPESCRIPT_SOURCE, url, realm),
    "command": lambda url, realm: build_cli_command(
        "--json", "post", realm, "command", "-c", "alpha", "--endpoint", url, "--retry-timeout", "10m"
    ),
}


def list_commit_numbers(realm):
    events = run_json("events", realm, "--action", "message.post", "-c", "alpha")["events"]
    numbers = {event["content"]["text"]: int(event["cursor"].split(".")[0]) for event in events}
    return {name: numbers[name] for name in COMMANDS if name in numbers}


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta")
    faults = {"/v1/batch": "delay_request"}
    proxies = {name: FaultProxy(alpha.nodes[0], lambda path, body: faults.get(path)) for name in COMMANDS}
    clients = {
        name: start_process(COMMANDS[name](proxy.url, realm), f"{name}.log", stdout=subprocess.PIPE)
        for name, proxy in proxies.items()
    }
    wait_until(lambda: all(proxy.delayed_requests for proxy in proxies.values()), 120, "each client's request")
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("post", realm, "transferred", "-c", "alpha")
    if not IS_CONTROL:
        beta.nodes[0].run_command("station", "backup", "beta.backup")
        wait_for_head(realm, beta.nodes[0], alpha.nodes[0])
        alpha.stop_servers()
        run_cli("post", realm, "lost", "-c", "beta")
        beta.restore_backup("beta.backup")
        alpha.start_servers()
        beta.recover_station()
    retry_cli("post", realm, "recovered", "-c", "alpha")

    def deliver_requests():
        for proxy in proxies.values():
            proxy.forward_request(*proxy.delayed_requests[0])
        return len(list_commit_numbers(realm)) == len(COMMANDS)

    wait_until(deliver_requests, 120, "the commits of the delayed copies")
    transfer_realm(realm, alpha.nodes[0], "alpha")
    retry_cli("post", realm, "returned", "-c", "alpha")
    faults.clear()
    actual = {name: json.loads(client.communicate()[0])["commit_number"] for name, client in clients.items()}
    return list_commit_numbers(realm), actual


run_comparison_case(run_scenario)
