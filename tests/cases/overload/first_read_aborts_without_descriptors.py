"""A node aborts if its first client read arrives while no file descriptor is free.

The node has a limit of 1,024 descriptors, and 1,100 TCP connections to its peer port send nothing.
With --control there are 100 such connections.
"""

import http.client
import re
import resource
import socket
import time
from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case

EXPECTED = "the node answers or refuses the read, and keeps running"
FILE_LIMIT = 1024


def run_scenario():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 4096), hard_limit))
    (node,) = create_organization("alpha", worker_threads=None)
    node.stop_server()
    node.start_server(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT)))
    node.wait_until_ready()
    client = http.client.HTTPConnection("127.0.0.1", node.client_port, timeout=5)
    client.request("GET", "/health")
    client.getresponse().read()

    sockets = [socket.create_connection(("127.0.0.1", node.peer_port)) for _ in range(100 if IS_CONTROL else 1100)]
    time.sleep(1)
    status_before_read = node.process.poll()
    try:
        client.request("GET", "/v1/realms")
        response = f"status {client.getresponse().status}"
    except OSError as error:
        response = repr(error)
    for connection in sockets:
        connection.close()
    time.sleep(2)
    panic = re.findall(r"panicked at .*\n.*", Path(f"{node.directory}.log").read_text())
    actual = (
        f"the read got {response}; the node's exit status was {status_before_read} before it and is "
        f"{node.process.poll()} after it; {panic}"
    )
    return node.process.poll() is None, actual


run_case(run_scenario, EXPECTED)
