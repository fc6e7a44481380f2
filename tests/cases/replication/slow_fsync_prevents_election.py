"""With an fsync latency of 0.9 s a station commits, but it never elects a leader again.

strace delays each fsync of the two followers. The leader is then killed and restarted. The control uses 0.2 s.
"""

import time

from harness import IS_CONTROL, attach_strace, create_organization, find_leader, run_case, run_cli

DELAY_MS = 200 if IS_CONTROL else 900


def run_scenario():
    nodes = create_organization("alpha", 3, worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    leader = find_leader(nodes, 20)
    for node in nodes:
        if node is not leader:
            options = ["-e", "trace=fdatasync,fsync", "-e", f"inject=fdatasync,fsync:delay_exit={DELAY_MS}ms"]
            attach_strace(node, "-o", "/dev/null", *options)
    run_cli("post", "notes", "commits on the slow disks", "-c", "alpha", "--retry-timeout", "5s")
    leader.kill_server()
    leader.start_server()
    started_at = time.monotonic()
    result = run_cli("post", "notes", "after the restart", "-c", "alpha", "--retry-timeout", "70s", check=False)
    healths = [node.get_replica_status().get("health") for node in nodes]
    return (
        result.returncode == 0,
        f"a post exits with status {result.returncode} after {time.monotonic() - started_at:.0f} s; {healths}",
    )


run_case(run_scenario, "a leader is elected, and a post commits within 60 s")
