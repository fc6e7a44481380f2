"""Repeating `station recover` with the same key file just after a node's restart halts the station and voids the key.

docs/recovery.md: the command "can be repeated with the same key file". Before it has replayed its log, the node reports
the backup's key epoch and no leader, so the command forces a second recovery. `--control` first waits for a leader.
The command races with the election, so strace delays each fsync by 20 ms.
"""

import signal

from harness import IS_CONTROL, Organization, create_realm, run_case, run_recovery, summarize_result, wait_until

EXPECTED = "the repeated recovery succeeds"
SYNC_DELAY_MICROSECONDS = 20_000


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    create_realm("project", "alpha", "beta", is_accepted=False)
    (node,) = alpha.nodes
    node.run_command("station", "backup", "station.backup")
    beta.stop_servers()
    alpha.restore_backup("station.backup")
    key_path = alpha.certify_key()
    first = run_recovery(node, key_path, "--wait", 1, check=False)
    assert "have reported" in first.stderr, summarize_result(first)
    alpha.stop_servers(signal.SIGKILL)
    beta.start_servers()
    slow_disk = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-D", "-e", "trace=fsync,fdatasync"]
    slow_disk += ["-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_MICROSECONDS}"]
    node.start_server(prefix=slow_disk)
    node.wait_until_listening()
    if IS_CONTROL:
        assert wait_until(lambda: node.get_operator_json("/status")["is_leader"], 20)
    results = [run_recovery(node, key_path, "--wait", 30, check=False) for _ in range(2)]
    return any(result.returncode == 0 for result in results), [summarize_result(result) for result in results]


run_case(run_scenario, EXPECTED)
