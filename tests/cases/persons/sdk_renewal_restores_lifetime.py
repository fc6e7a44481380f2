"""The SDKs and `grant renew --repeat` give an earlier credential the lifetime that its issuer has since shortened.

Promise: AUTH-5; api.md, "Grants". The control renews the current credential.
"""

import json
import shutil
import subprocess
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    run_case,
    run_cli,
    run_python_client,
    run_typescript_client,
    start_process,
)

EXPECTED = "each renewal lasts 1 hour"
PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    credential = realmlog.Credential.load(sys.argv[1])
    async with realmlog.connect("alpha") as issuer, realmlog.connect("alpha", credential=credential) as agent:
        print((await issuer.renew_grant(credential)).lifetime)
        task = asyncio.create_task(agent.run_renewal(issuer))
        while agent.credential.grant_id == credential.grant_id and not task.done():
            await asyncio.sleep(0.1)
        task.cancel()
        print(agent.credential.lifetime)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const connection = new realmlog.Connection([process.argv[3]]);
const credential = realmlog.Credential.load(process.argv[2]);
const issuer = new realmlog.Client(connection, "alpha.json");
const agent = new realmlog.Client(connection, credential);
console.log((await issuer.renewGrant(credential)).lifetimeMs / 1000);
const controller = new AbortController();
const renewal = agent.runRenewal(issuer, { signal: controller.signal });
while (agent.credential.grantId === credential.grantId) await new Promise((resolve) => setTimeout(resolve, 100));
controller.abort();
await renewal;
console.log(agent.credential.lifetimeMs / 1000);
await connection.close();
"""


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("grant", "issue", "worker", "-o", "worker.json", "--lifetime", "365d")
    shutil.copy("worker.json", "earlier.json")
    run_cli("grant", "renew", "worker.json", "--lifetime", "1h")
    run_cli("grant", "issue", "other", "-o", "other.json", "--lifetime", "30m")
    # A renewal of the issuer makes that of its agents due.
    run_cli("grant", "renew", "alpha.json", "--credential", "alpha-admin.json")
    path = "worker.json" if IS_CONTROL else "earlier.json"
    lifetimes = run_python_client(PYTHON_SOURCE, path).split()
    lifetimes += run_typescript_client(TYPESCRIPT_SOURCE, path, node.url).split()
    renewer = start_process([BINARY, "grant", "renew", path, "--repeat"], "renewer.log", stdout=subprocess.PIPE)
    renewer.stdout.readline()
    lifetimes.append(json.loads(Path(path).read_text())["lifetime_ms"] / 1000)
    return list(map(float, lifetimes)) == [3600] * 5, f"lifetimes in seconds: {lifetimes}"


run_case(run_scenario, EXPECTED)
