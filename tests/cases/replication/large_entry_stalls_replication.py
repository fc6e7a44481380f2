"""One Raft entry that needs over 1.3 s to reach the followers stops all commits of a station for good.

The leader gives up the append after 1.3 s, ignores the late acknowledgements, and sends the same entry again.
The script limits the traffic between the siblings with tc.
It posts one message of 1 MB to three nodes at 10 Mbit/s. The control posts 500 kB twice.
"""

import time

from harness import (
    IS_CONTROL,
    Node,
    create_organization,
    find_leader,
    post_lines,
    run_case,
    run_cli,
    run_process,
    run_program,
    wait_until,
)

NODE_COUNT, RATE = 3, "10mbit"
OBSERVATION_SECONDS = 70


def limit_sibling_traffic(nodes):
    run_program("tc qdisc add dev lo root handle 1: htb".split())
    run_program(f"tc class add dev lo parent 1: classid 1:1 htb rate {RATE}".split())
    for node in nodes:
        for field in ("sport", "dport"):
            run_program(
                f"tc filter add dev lo parent 1: protocol ip u32 match ip {field} {node.peer_port} 0xffff flowid 1:1".split()
            )


def run_scenario():
    run_program(["ip", "link", "set", "lo", "up", "mtu", "1500"])
    nodes = create_organization("alpha", NODE_COUNT, worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    limit_sibling_traffic(nodes)
    leader = find_leader(nodes, 20)
    for line in ["x" * 500_000] * 2 if IS_CONTROL else ["x" * 1_000_000]:
        post_lines("notes", "alpha", [line], "--endpoint", leader.url, "--retry-timeout", "3s", check=False)

    started_at, results = time.monotonic(), []

    def post_small_message():
        results.append(run_cli("post", "notes", "small", "-c", "alpha", "--retry-timeout", "3s", check=False))
        return results[-1].returncode == 0

    has_committed = wait_until(post_small_message, OBSERVATION_SECONDS, interval_seconds=2)
    elapsed_seconds = time.monotonic() - started_at
    if has_committed:
        return True, f"a small post commits after {elapsed_seconds:.0f} s"
    indexes = [(status["last_log_index"], status["applied_index"]) for status in map(Node.get_replica_status, nodes)]
    sent_megabytes = (
        int(run_process("tc -s class show dev lo".split()).stdout.split("Sent ")[1].split()[0]) // 1_000_000
    )
    return False, (
        f"no post commits for {elapsed_seconds:.0f} s; (last, applied) log indexes = {indexes}; "
        f"{sent_megabytes} MB sent; /ready = {[node.is_ready() for node in nodes]}; "
        f"doctor exits {leader.run_command('doctor', check=False).returncode}; {results[-1].stderr.strip()[-90:]}"
    )


run_case(run_scenario, "the large write commits within a few seconds, and so do later writes")
