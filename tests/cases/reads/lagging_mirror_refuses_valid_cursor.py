"""After a recovery, a mirror that is 500,000 commits behind refuses a valid cursor with the permanent `invalid_cursor`.

A member's node is stopped while the realm takes 502,000 commits, and returns while the station is paused. The control has
the same lag in a realm without a generation. The run takes 3 to 9 minutes, because a realm takes 1,100 to 3,000 commits per
second. Set TMPDIR to a file system with a fast fsync.
"""

import signal
import subprocess
import time

from harness import (
    BINARY,
    IS_CONTROL,
    Organization,
    create_realm,
    log_progress,
    retry_cli,
    run_case,
    run_cli,
    start_process,
    summarize_result,
)

COMMIT_COUNT = 502_000
EXPECTED = (
    "the lagging mirror answers the valid cursor with a retryable error (status 6), and accepts it after its catch-up"
)


def create_commits(node, realm):
    """Post one line at a time, so that most commits hold few events."""
    get_commit_number = lambda: node.get_operator_json(f"/realms/{realm}/head")["commit_number"]
    command = [BINARY, "post", realm, "--lines", "--file", "-", "-c", "alpha"]
    writers = [
        start_process(command, "writer.log", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
        for _ in range(6)
    ]
    deadline = time.monotonic() + 900
    while (commit_number := get_commit_number()) < COMMIT_COUNT:
        assert time.monotonic() < deadline, f"only {commit_number} of {COMMIT_COUNT} commits after 900 s"
        log_progress("commit_number", commit_number)
        for index in range(20_000):
            writers[index % len(writers)].stdin.write(b"x\n")
            time.sleep(0.00005)
    for writer in writers:
        writer.stdin.close()
        writer.wait()


def run_scenario():
    alpha, beta = Organization("alpha", tables="max_cycle_interval_ms = 0\n"), Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    if not IS_CONTROL:
        alpha.nodes[0].run_command("station", "backup", "station.backup")
        alpha.stop_servers(signal.SIGKILL)
        (alpha.nodes[0].directory / "identity/heads.log").unlink()
        alpha.restore_backup("station.backup")
        alpha.recover_station()
    retry_cli(
        "events", realm, "--after", retry_cli("post", realm, "first", "-c", "alpha").stdout.split()[-1], "-c", "beta"
    )
    beta.stop_servers()
    create_commits(alpha.nodes[0], realm)
    cursor = run_cli("post", realm, "last", "-c", "alpha").stdout.split()[-1]

    alpha.nodes[0].process.send_signal(signal.SIGSTOP)
    beta.start_servers()
    beta.nodes[0].wait_until_ready()
    read_page = ["events", realm, "--after", cursor, "-c", "beta"]
    result = run_cli(*read_page, "--retry-timeout", "5s", check=False)
    alpha.nodes[0].process.send_signal(signal.SIGCONT)
    retry_cli(*read_page, timeout_seconds=120)
    return (
        result.returncode == 6,
        f"events --after {cursor} exited with {summarize_result(result)}, and with status 0 after the catch-up",
    )


run_case(run_scenario, EXPECTED)
