"""Streams of all realms whose markers differ must use no more memory each than those of one realm.

A person is in all 4,096 circles of a realm. Trigger: each of their streams also lists the marker of another circle, as
after leaving it. In the control all list the same one.
"""

import contextlib
import http.client
import json
import secrets

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.stress_support import split_range
from harness.wire import protocol

CIRCLE_COUNT, STREAM_COUNT = 4_096, 300
# The bound of `streams_of_many_circles_escape_budget`: 768 MiB for 4,000 streams.
MAX_GROWTH_MIB = STREAM_COUNT * 768 // 4_000


def open_stream(node, realm, token, index):
    marker_id = f"{realm.id[:24]}{'0' * 16}{index + 1:024x}"
    positions = {realm.id: {"after": f"{realm.basis['commit_number']}.4095"}, marker_id: {"after": "1.0"}}
    connection = http.client.HTTPConnection("127.0.0.1", node.client_port, timeout=60)
    headers = {"authorization": f"Bearer {token}", "content-type": "application/json"}
    connection.request("POST", "/v1/subscription", json.dumps({"realms": positions}), headers)
    response = connection.getresponse()
    # A node may refuse a stream for lack of memory.
    assert response.status in (200, 429), response.read()
    if response.status == 200:
        next(line for line in response if b"markers" in line or b"close" in line)
        response.readline()
    return connection


def run_scenario():
    organization = SigningOrganization("alpha")
    node, alice = organization.nodes[0], organization.enrol_person("alice")
    realm = alice.create_realm("customers")
    for batch in split_range(range(CIRCLE_COUNT - 1), 500):
        descriptors = [{"secret": secrets.token_hex(32), "name": f"customer-{index}"} for index in batch]
        contents = map(protocol.CIRCLE_DESCRIPTOR.encode, descriptors)
        alice.commit_batch(
            [alice.sign_event(realm, realm.id, {"type": "circle.create"}, content) for content in contents]
        )
    initial_mib, token = node.get_resident_mib("VmHWM"), alice.create_token()
    with contextlib.ExitStack() as stack:
        for index in range(STREAM_COUNT):
            stack.callback(open_stream(node, realm, token, 0 if IS_CONTROL else index).close)
        growth_mib = node.get_resident_mib("VmHWM") - initial_mib
    return growth_mib <= MAX_GROWTH_MIB, f"the peak resident memory has grown by {growth_mib} MiB"


run_case(run_scenario, f"the peak resident memory grows by at most {MAX_GROWTH_MIB} MiB")
