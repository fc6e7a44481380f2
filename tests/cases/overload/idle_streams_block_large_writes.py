"""The request body of an open `POST /v1/subscription` stays in the node's backlog although its memory is free.

One agent opens 1,400 streams of all realms, each with 256 KiB of white space in its body, and then sends nothing.
The node then closes the connection of every larger request. The control sends bodies without white space.
"""

import contextlib
import http.client
import resource
import time
from pathlib import Path

from harness import IS_CONTROL, SigningOrganization, run_case

STREAM_COUNT = 1_400
PADDING_BYTES = 0 if IS_CONTROL else 256 << 10


def run_scenario():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    organization = SigningOrganization("alpha")
    node, alice = organization.nodes[0], organization.enrol_person("alice")
    realm, (agent,) = alice.create_realm(), organization.enrol_person("bob").issue_agents(1)
    body, connections = '{"realms": {}}' + " " * PADDING_BYTES, []
    headers = {"authorization": f"Bearer {agent.create_token()}", "content-type": "application/json"}
    for _ in range(STREAM_COUNT):
        connection = http.client.HTTPConnection("127.0.0.1", node.client_port, timeout=30)
        with contextlib.suppress(ConnectionError):
            connection.request("POST", "/v1/subscription", body, headers)
            response = connection.getresponse()
            if response.status != 200:
                raise RuntimeError(f"expected status 200, got {response.status}: {response.read()}")
            connections.append((connection, response))
    time.sleep(5)
    Path("message.txt").write_text("x" * (900 << 10))
    result = alice.run_command("post", realm.id, "--file", "message.txt", check=False)
    return result.returncode == 0, (
        f"with {node.get_resident_mib()} MiB resident, the post exited with status {result.returncode}: {result.stderr}"
    )


run_case(run_scenario, "another person's post of 900 KiB commits")
