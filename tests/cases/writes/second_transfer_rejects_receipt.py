"""A committed write fails with `unknown_outcome` ("is not the station") if the realm is transferred right after it.

Each client last saw alpha as the station. The realm moves to beta, which commits the client's post, and then returns to
alpha. The client compares the receipt's signer only with the station that it last saw and the current one, so it rejects
a valid receipt. A proxy delays the responses until the second transfer. The control omits that transfer.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    DelayingProxy,
    create_organization,
    create_shared_realm,
    run_case,
    run_cli,
    run_python_client,
    run_typescript_client,
    start_process,
    transfer_realm,
    wait_until,
)

PYTHON_SOURCE = """
import asyncio, os, sys, realmlog

async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "alpha.json") as client:
        circle = await client.open_circle("project")
        await circle.post_message("first python")
        while not os.path.exists("start"):
            await asyncio.sleep(0.05)
        try:
            await circle.post_message("second python")
            print("committed")
        except realmlog.RealmlogError as error:
            print(error)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]]), "alpha.json");
const circle = await client.openCircle("project");
await circle.postMessage("first typescript");
while (!existsSync("start")) await sleep(50);
console.log(await circle.postMessage("second typescript").then(() => "committed", String));
"""


def run_cli_client(url):
    command = [BINARY, "post", "project", "--lines", "--file", "-", "-c", "alpha", "--endpoint", url]
    process = start_process(command, "post.log", stdin=subprocess.PIPE, text=True)
    print("first cli", file=process.stdin, flush=True)
    wait_until(Path("start").exists, 90, "the start file", interval_seconds=0.1)
    process.communicate("second cli\n")
    return Path("post.log").read_text().strip() if process.returncode else "committed"


def count_posts(prefix):
    return run_cli("events", "project", "-c", "alpha").stdout.count(prefix)


def run_scenario():
    (alpha,), (beta,) = (
        create_organization("alpha", worker_threads=None),
        create_organization("beta", worker_threads=None),
    )
    realm_id, proxy = create_shared_realm("project"), DelayingProxy(alpha)
    proxy.may_respond.set()
    with ThreadPoolExecutor(3) as executor:
        futures = {
            "cli": executor.submit(run_cli_client, proxy.url),
            "python": executor.submit(run_python_client, PYTHON_SOURCE, proxy.url),
            "typescript": executor.submit(run_typescript_client, TYPESCRIPT_SOURCE, proxy.url),
        }
        try:
            wait_until(lambda: count_posts("first ") == 3, 90, "the first posts", interval_seconds=0.1)
            transfer_realm(realm_id, beta, "alpha")
            run_cli("post", "project", "transferred to beta", "-c", "alpha")
            proxy.may_respond.clear()
            Path("start").touch()
            wait_until(lambda: count_posts("second ") == 3, 30, "the second posts", interval_seconds=0.1)
            if not IS_CONTROL:
                transfer_realm(realm_id, alpha, "alpha")
                run_cli("post", "project", "transferred to alpha", "-c", "alpha")
        finally:
            Path("start").touch()
            proxy.may_respond.set()
    results = {name: future.result() for name, future in futures.items()}
    return set(results.values()) == {"committed"}, results


run_case(run_scenario, "each client reports its committed post as committed")
