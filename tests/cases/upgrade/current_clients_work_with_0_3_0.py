"""The current CLI and SDKs work on a node of 0.3.0, and a current node works in a realm whose station runs 0.3.0.

Promise: OPS-1, AUTH-11, WEB-1. Each command needs the station's head or a console token. The control runs no 0.3.0.
"""

import json
import os
import subprocess

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_python_client,
    run_typescript_client,
    start_process,
    wait_until,
)

PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    path, context, invitee = sys.argv[1:]
    async with realmlog.connect(context) as client:
        await client.invite_member(realmlog.connect(invitee).credential.identity, [await client.open_circle(path)])

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const [path, context, invitee] = process.argv.slice(-3);
const client = realmlog.connect(context);
await client.inviteMember(realmlog.connect(invitee).credential.identity, [await client.openCircle(path)]);
process.exit(0);
"""


def count_invited_members(station, member):
    """Let the person of `member` create a circle, invite a new person to it with each client, and erase a record."""
    realm, context = create_realm("project", station.name), member.name
    retry_cli("invite", member.person_reference, realm, "--role", "owner", "-c", station.name)
    path, invitees = f"{realm}/tasks", [f"person-{os.urandom(4).hex()}" for _ in range(3)]
    retry_cli("circle", "create", path, "-c", context)
    references = list(map(station.add_person, invitees))
    run_cli("invite", references[0], path, "-c", context)
    run_python_client(PYTHON_SOURCE, path, context, invitees[1])
    run_typescript_client(TYPESCRIPT_SOURCE, path, context, invitees[2])
    for value in ("secret", "replaced"):
        retry_cli("record", "put", realm, "password", value, "--expect", "any", "-c", context)
    run_cli("record", "erase", realm, "password", "-c", context)
    return sum(run_cli("events", path, "-c", invitee, check=False).returncode == 0 for invitee in invitees)


def read_with_console_tokens(organization):
    """Return the HTTP statuses of a read with the link's first token and with a renewed one."""
    (node,) = organization.nodes
    run_cli("grant", "issue", "worker", "--lifetime", "1h", "-o", "worker.json", "-c", organization.name)
    command = [BINARY, "--json", "console", "--follow", "--credential", "worker.json", "--endpoint", node.url]
    link = json.loads(start_process(command, "console.log", stdout=subprocess.PIPE).stdout.readline())
    body = json.dumps({"secret": link["url"].split("&secret=")[1]})
    fetch_token = lambda: json.loads(node.send_request("POST", "/v1/console/latest-token", body)[1])["token"]
    tokens = [link["token"], wait_until(fetch_token, 30, "a renewed token")]
    return [node.send_request("GET", "/v1/chain", headers={"authorization": f"Bearer {it}"})[0] for it in tokens]


def run_scenario():
    alpha, beta = Organization("alpha", binary=None if IS_CONTROL else BINARY_0_3_0), Organization("beta")
    results = [count_invited_members(alpha, beta), count_invited_members(beta, alpha), read_with_console_tokens(alpha)]
    return results == [3, 3, [200, 200]], results


run_case(run_scenario, "every invited person reads the circle, and both console tokens read")
