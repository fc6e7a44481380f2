"""The CLI and both SDKs each transfer a realm whose copy takes several times their retry timeout of 1 s.

Each must report the commit.
"""

import time

from harness import (
    build_cli_command,
    build_python_command,
    build_typescript_command,
    create_organization,
    create_realm,
    enable_fault_injection,
    post_filler,
    run_cli,
    run_comparison_case,
    run_process,
    set_faults,
    summarize_result,
)

PYTHON_SOURCE = """
async def main():
    acceptance = json.load(open("acceptance.json"))
    async with realmlog.connect("alpha") as client:
        circle = await client.open_circle(acceptance["realm"])
        client.connection.retry_timeout = 1
        await circle.send_action({"type": "realm.transfer", **acceptance["transfer"]})

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { readFileSync } from "node:fs";
const acceptance = JSON.parse(readFileSync("acceptance.json", "utf8"));
const connection = new realmlog.Connection([process.argv[2]], { retryTimeoutMs: 1000 });
const circle = await new realmlog.Client(connection, "alpha.json").openCircle(acceptance.realm);
await circle.sendAction({ type: "realm.transfer", ...acceptance.transfer });
await connection.close();
"""
MIN_COPY_SECONDS = 4


def run_scenario():
    (former,) = create_organization("alpha")
    (target,) = create_organization("beta", prepare_node=enable_fault_injection)
    set_faults([target], link={"ingress_bytes_per_second": 1 << 20})
    commands = {
        "cli": build_cli_command("realm", "transfer", "acceptance.json", "-c", "alpha", "--retry-timeout", "1s"),
        "python": build_python_command(PYTHON_SOURCE),
        "typescript": build_typescript_command(TYPESCRIPT_SOURCE, former.url),
    }
    results = {}
    for name, command in commands.items():
        realm = create_realm(name, "alpha", "beta")
        run_cli("circle", "create", f"{name}/private", "-c", "alpha")
        post_filler(f"{name}/private", "alpha", 8 << 20)
        target.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
        start_time = time.monotonic()
        result = run_process(command, check=False)
        is_long = time.monotonic() - start_time > MIN_COPY_SECONDS
        results[name] = summarize_result(result) if result.returncode else ("committed" if is_long else "too fast")
    return dict.fromkeys(commands, "committed"), results


run_comparison_case(run_scenario)
