"""The stalled streams of revoked agents stay open, and keep their person from subscribing.

A person has 4,096 realms and four agents. Each agent follows all realms, and then stops reading. The person revokes
the agents. In the control the agents keep reading.
"""

import http.client
import json
import secrets
import socket
import threading
import time

from harness import IS_CONTROL, SigningOrganization, run_case, wait_until
from harness.wire import protocol
from harness.wire.protocol import ZERO_HASH

REALM_COUNT = 4_096
AGENT_COUNT = 4
OBSERVATION_SECONDS = 40


def run_scenario():
    organization = SigningOrganization("alpha")
    node, person = organization.nodes[0], organization.enrol_person("alice")
    action = {
        "type": "realm.create",
        "station": organization.id,
        "owner": person.identity,
        "rules_version": 1,
        "predecessor": None,
    }
    names = (
        protocol.CIRCLE_DESCRIPTOR.encode({"secret": secrets.token_hex(32), "name": f"realm{index}"})
        for index in range(REALM_COUNT)
    )
    events = [person.sign_event(None, ZERO_HASH, action, name) for name in names]
    for first in range(0, REALM_COUNT, 1024):
        person.commit_batch(events[first : first + 1024])
    realm, agents, is_stalled, progress_counts = (
        events[0]["realm"],
        person.issue_agents(AGENT_COUNT),
        threading.Event(),
        {},
    )

    def read_stream(connection):
        for line in connection.makefile("rb"):
            progress_counts[connection] += line == b"event: progress\n"
            if is_stalled.is_set():
                break

    for agent in agents:
        connection, body = socket.socket(), json.dumps({"realms": {}})
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        connection.connect(("127.0.0.1", node.client_port))
        connection.sendall(
            f"POST /v1/subscription HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {agent.create_token()}\r\n"
            f"content-length: {len(body)}\r\n\r\n{body}".encode()
        )
        progress_counts[connection] = 0
        threading.Thread(target=read_stream, args=(connection,), daemon=True).start()
    # A chunk boundary can divide a line, so a few are not counted.
    wait_until(
        lambda: min(progress_counts.values()) >= REALM_COUNT - 100,
        60,
        "a progress message of each realm",
        interval_seconds=0.1,
    )
    time.sleep(3)
    if not IS_CONTROL:
        is_stalled.set()
    for _ in range(20):
        person.commit_batch([person.sign_post(realm, realm.id, b"x" * (50 << 10))])
    time.sleep(1)
    outcomes = person.submit_control_actions([{"revoke": agent.grant_id} for agent in agents])
    if any(outcome["status"] != "committed" for outcome in outcomes):
        raise RuntimeError(f"expected committed revocations, got {outcomes}")
    start_time = time.monotonic()
    while True:
        time.sleep(1)
        connection = http.client.HTTPConnection("127.0.0.1", node.client_port, timeout=10)
        connection.request(
            "GET", f"/v1/realms/{realm.id}/subscription", headers={"authorization": f"Bearer {person.create_token()}"}
        )
        response = connection.getresponse()
        if response.status == 200 or time.monotonic() - start_time > OBSERVATION_SECONDS:
            break
    detail = "" if response.status == 200 else json.loads(response.read())["detail"]
    return response.status == 200, (
        f"{time.monotonic() - start_time:.0f} s after the revocations the person's subscription gets "
        f"status {response.status} {detail}"
    )


run_case(run_scenario, "the revocations end the agents' streams, and the person can subscribe")
