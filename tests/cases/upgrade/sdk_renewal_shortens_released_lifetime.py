"""The SDKs shorten the lifetime of an agent whose 0.2.0 grant committed late.

Promise: AUTH-5. A proxy delays the grant by 3 s; the control has no delay. An edited `lifetime_ms` must be ignored if it
exceeds the longest commit delay, or if the grant's nonce has a lifetime.
"""

import json
import os
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    FaultProxy,
    create_organization,
    run_case,
    run_cli,
    run_program,
    run_python_client,
    run_typescript_client,
)

EXPECTED = "each client renews the unedited file for 600 s, and no edited file for longer"
PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    async with realmlog.connect("alpha") as issuer:
        print((await issuer.renew_grant(realmlog.Credential.load(sys.argv[1]))).lifetime)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const connection = new realmlog.Connection([process.argv[3]]);
const issuer = new realmlog.Client(connection, "alpha.json");
console.log((await issuer.renewGrant(realmlog.Credential.load(process.argv[2]))).lifetimeMs / 1000);
await connection.close();
"""


def renew_with_cli(path):
    run_cli("grant", "renew", path)
    return json.loads(Path(path).read_text())["lifetime_ms"] / 1000


def delay_grant(path, body):
    if path == "/v1/control/events" and not IS_CONTROL:
        time.sleep(3)


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    proxy, released_binary = FaultProxy(node, delay_grant), os.environ["REALMLOG_RELEASED_BINARY"]
    renewers = {
        "cli": renew_with_cli,
        "python": lambda path: run_python_client(PYTHON_SOURCE, path),
        "typescript": lambda path: run_typescript_client(TYPESCRIPT_SOURCE, path, node.url),
    }
    variants = [(released_binary, proxy.url, 600), (released_binary, node.url, 662), (BINARY, node.url, 610)]
    lifetimes = {name: [] for name in renewers}
    for name, renew_file in renewers.items():
        for binary, url, recorded_seconds in variants:
            path = Path(f"{name}-{recorded_seconds}.json")
            run_program([binary, "grant", "issue", path.stem, "-o", path, "--lifetime", "600s", "--endpoint", url])
            path.write_text(json.dumps(json.loads(path.read_text()) | {"lifetime_ms": recorded_seconds * 1000}))
            lifetimes[name].append(float(renew_file(str(path))))
    return all(values[0] == max(values) == 600 for values in lifetimes.values()), f"lifetimes in seconds: {lifetimes}"


run_case(run_scenario, EXPECTED)
