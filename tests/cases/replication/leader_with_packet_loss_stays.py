"""A leader that loses 10% of the packets that it sends must hand over to a sibling.

Promise: replication.md, "Impaired leaders". Each node runs with its own group id, by which the firewall selects the
packets. In the control the leader loses every packet.
"""

import itertools
import subprocess
import threading
import time

from harness import (
    IS_CONTROL,
    build_cli_command,
    create_organization,
    create_realm,
    find_leader,
    run_case,
    run_program,
    start_process,
    wait_until,
)

LOSS_PERCENT = 100 if IS_CONTROL else 10
TIMEOUT_SECONDS = 15
group_ids = itertools.count(1001)


def assign_group(node):
    node.process_options = {"group": next(group_ids)}


def drop_packets(node):
    """Drop at the receiver, since TCP sees a drop in the output hook as an error. Clients lose nothing."""
    selection = f"meta skgid {node.process_options['group']} tcp sport != {node.client_port}"
    rules = [
        "add table ip loss",
        "add chain ip loss output { type filter hook output priority 0; }",
        "add chain ip loss input { type filter hook input priority 0; }",
        f"add rule ip loss output {selection} meta mark set 1",
        f"add rule ip loss input meta mark 1 numgen random mod 100 <= {LOSS_PERCENT - 1} drop",
    ]
    run_program(["nft", "; ".join(rules)])


def write_messages(realm):
    """Post 100 messages per second, since an idle leader measures nothing."""
    command = build_cli_command("post", realm, "--lines", "--file", "-", "-c", "alpha")
    writer = start_process(command, "writer.log", stdin=subprocess.PIPE, bufsize=0)
    while writer.poll() is None:
        writer.stdin.write(b"a message\n")
        time.sleep(0.01)


def run_scenario():
    nodes = create_organization("alpha", 3, prepare_node=assign_group)
    create_organization("beta")
    realm = create_realm("notes", "alpha", "beta")
    threading.Thread(target=write_messages, args=(realm,), daemon=True).start()
    leader = find_leader(nodes)
    drop_packets(leader)
    start_time = time.monotonic()
    has_successor = wait_until(lambda: any(node.is_leader() for node in nodes if node is not leader), TIMEOUT_SECONDS)
    return has_successor, f"after {time.monotonic() - start_time:.1f} s a sibling leads: {has_successor}"


run_case(run_scenario, f"a sibling leads within {TIMEOUT_SECONDS} s")
