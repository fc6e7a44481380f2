"""One read of a message whose damage all replicas share removes a voter for good (CORE-7, CORE-12).

One bit of one message body flips on a station of one node, which then grows to three, so every node has the damaged copy.
A client lists the realm once. The node retires, and no leader passes the scrub that would admit it again, although
deletion.md says that such damage "fails only the reads that meet it". The control leaves out the read.
"""

import time

from harness import IS_CONTROL, Node, Organization, find_files_with, run_case, run_cli, wait_until

MARKER = b"message-with-a-flipped-bit"
SETTINGS = "[storage]\ncheckpoint_interval_seconds = 2"


def run_scenario():
    station = Organization("alpha", 1, SETTINGS, worker_threads=None)
    nodes = station.nodes
    for realm_name in ("old", "live"):
        run_cli("realm", "create", realm_name, "-c", "alpha")
    run_cli("post", "old", MARKER.decode(), "-c", "alpha")
    time.sleep(8)
    nodes[0].stop_server()
    (path,) = find_files_with(nodes[0].data_directory, MARKER.decode())
    with open(path, "r+b") as file:
        file.seek(file.read().index(MARKER))
        file.write(bytes([MARKER[0] ^ 1]))
    nodes[0].start_server()
    nodes[0].wait_until_ready()
    for index in (1, 2):
        station.add_node()
    options = ["-c", "alpha", "--endpoint", ",".join(node.url for node in nodes)]
    time.sleep(3)
    run_cli("post", "live", "before the read", *options)
    if not IS_CONTROL:
        run_cli("events", "old", "-c", "alpha", "--endpoint", nodes[0].url, "--retry-timeout", "1s", check=False)
    time.sleep(2)
    has_all_voters = wait_until(lambda: all(node.is_ready() for node in nodes), 65)
    statuses = [
        (node.is_ready(), status.get("recovery_reason"), status.get("needs_forced_recovery"))
        for node, status in zip(nodes, map(Node.get_replica_status, nodes))
    ]
    return has_all_voters, f"(ready, recovery_reason, needs_forced_recovery) = {statuses}"


run_case(run_scenario, "all three nodes vote within 65 s of the read")
