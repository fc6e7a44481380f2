"""Idle connections to the peer port make a node exit, because its Raft log cannot open a segment.

The node has a limit of 1,024 open files. It has 740 idle clients, which is below its limit of 768, and 300 connections
to its peer port, one for each organization of the brief. These send nothing and need no credential.
A client then posts. The control has no connections to the peer port.
"""

import contextlib
import http.client
import os
import resource
import socket
import time

from harness import IS_CONTROL, SigningOrganization, run_case

FILE_LIMIT = 1024
CLIENT_COUNT = 740
PEER_CONNECTION_COUNT = 0 if IS_CONTROL else 300
POST_COUNT = 40


def limit_open_files(node):
    node.process_options = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))}


def run_scenario():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    organization = SigningOrganization("alpha", prepare_node=limit_open_files)
    node, person = organization.nodes[0], organization.enrol_person("alice")
    realm, content = person.create_realm(), os.urandom(1 << 20)
    # The first read and the first large request start threads, which need descriptors too.
    person.commit_batch([person.sign_post(realm, realm.id, content)])
    person.list_events(realm)
    writer = http.client.HTTPConnection("127.0.0.1", node.client_port, timeout=10)
    writer.connect()
    ports = [node.client_port] * CLIENT_COUNT + [node.peer_port] * PEER_CONNECTION_COUNT
    connections = []
    for port in ports:
        connections.append(socket.create_connection(("127.0.0.1", port)))
        time.sleep(0.001)
    time.sleep(0.5)
    with contextlib.suppress(OSError, http.client.HTTPException):
        for _ in range(POST_COUNT):
            writer.request(
                "POST", "/v1/batch", (1).to_bytes(4, "little") + person.sign_post(realm, realm.id, content)["bytes"]
            )
            writer.getresponse().read()
    time.sleep(3)
    if node.is_running():
        return True, "the node runs"
    return (
        False,
        f"the node has exited with status {node.process.returncode}: {node.log_path.read_text().splitlines()[-1]}",
    )


run_case(run_scenario, "the node keeps running")
