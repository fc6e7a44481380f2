"""A post during a late report closes a reopened realm until `--reopen`, if the lost commits end in the realm's return.

recovery.md: after `--reopen-all`, a skipped organization that joined after the backup diverges, and the station goes on.
The post commits while alpha pulls beta's commits. `--control` leaves out the transfers.
`--reopen` tries that override after the report.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    certify_key,
    create_organization,
    create_realm,
    find_files_with,
    get_doctor_line,
    invite_person,
    post_filler,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_recovery,
    start_process,
    summarize_result,
    transfer_realm,
    wait_until,
)


def run_scenario():
    (node,), (member,) = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha")
    # This client has its basis already, so it reads nothing before its post.
    command = [BINARY, "post", realm, "--lines", "--file", "-", "-c", "alpha"]
    writer = start_process(command, "writer.log", stdin=subprocess.PIPE)
    writer.stdin.write(b"before the backup\n")
    writer.stdin.flush()
    wait_until(lambda: "before the backup" in run_cli("events", realm, "-c", "alpha").stdout, 30, "the first post")
    node.run_command("station", "backup", "alpha.backup")
    invite_person("beta", "project", "alpha")
    retry_cli("post", realm, "FIRST-LOST-POST", "-c", "beta")
    post_filler(realm, "alpha", 40 << 20)
    for target in [] if IS_CONTROL else [member, node]:
        retry_cli("post", realm, "before a transfer", "-c", "beta")
        time.sleep(1)
        transfer_realm(realm, target, "alpha")
        log_path = Path(f"{target.directory}.log")
        wait_until(lambda path=log_path: "has taken over a realm" in path.read_text(), 60, "the takeover")

    member.stop_server()
    restore_backup(node, "alpha.backup")
    key_path = certify_key(node, "alpha")
    run_recovery(node, key_path, "--wait", 2, "--skip-unreachable", "--reopen-all")
    member.start_server()
    wait_until(lambda: find_files_with(node.directory / "data/mirror", "FIRST-LOST-POST"), 60, "the pull", 0.005)
    member.process.send_signal(signal.SIGSTOP)
    writer.stdin.write(b"during the report\n")
    writer.stdin.close()
    wait_until(lambda: writer.poll() is not None, 2, interval_seconds=0.01)
    member.process.send_signal(signal.SIGCONT)
    writer.wait()

    has_ended = wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 30)
    if "--reopen" in sys.argv:
        run_recovery(node, key_path, "--skip-unreachable", "--reopen", realm, check=False)
        time.sleep(25)
    post = run_cli("post", realm, "after the report", "-c", "alpha", "--retry-timeout", "40s", check=False)
    page = run_cli("events", realm, "-c", "alpha", "--retry-timeout", "3s", check=False)
    return post.returncode == page.returncode == 0, (
        f"the writer: {Path('writer.log').read_text().strip()}; {has_ended=}; a later post: {summarize_result(post)}; "
        f"a read: status {page.returncode}; {get_doctor_line(node, 'realms')}"
    )


run_case(run_scenario, "the reopened realm still takes posts and serves reads after beta's report")
