"""Concurrent requests for the list of realms hold memory without bound, although each client reads at once.

One person is in 5,000 realms, and 1,000 clients request `GET /v1/realms` together, as their agents do after a restart.
The control sends the same requests eight at a time.
"""

import asyncio
import collections
import contextlib
import resource
import secrets

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.wire import protocol
from harness.wire.protocol import ZERO_HASH

REALM_COUNT = 5_000
CLIENT_COUNT = 1_000
BUDGET_MIB = 128
MAX_GROWTH_MIB = 6 * BUDGET_MIB


async def send_requests(node, request):
    connections = [
        await asyncio.open_connection("127.0.0.1", node.client_port, limit=1 << 20) for _ in range(CLIENT_COUNT)
    ]
    statuses, permits = collections.Counter(), asyncio.Semaphore(8 if IS_CONTROL else CLIENT_COUNT)

    async def send_request(reader, writer):
        async with permits:
            with contextlib.suppress(ConnectionError):
                writer.write(request)
                statuses[(await reader.read(12))[-3:].decode()] += 1
                while await reader.read(1 << 20):
                    pass
            writer.close()

    await asyncio.gather(*(send_request(*connection) for connection in connections))
    return dict(statuses)


def run_scenario():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    organization = SigningOrganization("alpha")
    node, person = organization.nodes[0], organization.enrol_person("alice")
    action = {
        "type": "realm.create",
        "station": organization.id,
        "owner": person.identity,
        "rules_version": 1,
        "predecessor": None,
    }
    for first in range(0, REALM_COUNT, 1000):
        names = (
            protocol.CIRCLE_DESCRIPTOR.encode({"secret": secrets.token_hex(32), "name": f"realm{index}"})
            for index in range(first, first + 1000)
        )
        person.commit_batch([person.sign_event(None, ZERO_HASH, action, name) for name in names])
    initial_mib = node.get_resident_mib("VmHWM")
    headers = f"host: node\r\nconnection: close\r\nauthorization: Bearer {person.create_token()}\r\n"
    statuses = asyncio.run(send_requests(node, f"GET /v1/realms HTTP/1.1\r\n{headers}\r\n".encode()))
    growth_mib = node.get_resident_mib("VmHWM") - initial_mib
    return (
        growth_mib <= MAX_GROWTH_MIB,
        f"the peak resident memory has grown by {growth_mib} MiB, and the statuses are {statuses}",
    )


run_case(
    run_scenario,
    f"responses use about {BUDGET_MIB} MiB, and the peak resident memory grows by at most {MAX_GROWTH_MIB} MiB",
)
