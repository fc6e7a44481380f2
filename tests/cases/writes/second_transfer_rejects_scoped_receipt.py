"""An agent that may not read the root circle gets `unknown_outcome` for a committed write between two transfers.

The agent cannot read the `realm.transfer` events, which name the station of a past commit. It last saw alpha as the
station. Beta commits its post, and a proxy delays the response until the realm has returned to alpha. The control
omits that transfer.
"""

import subprocess
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    DelayingProxy,
    create_organization,
    create_shared_realm,
    run_case,
    run_cli,
    start_process,
    transfer_realm,
    wait_until,
)


def wait_for_post(text):
    wait_until(lambda: text in run_cli("events", "project", "-c", "alpha").stdout, 90, text, interval_seconds=0.1)


def run_scenario():
    (alpha,), (beta,) = (
        create_organization("alpha", worker_threads=None),
        create_organization("beta", worker_threads=None),
    )
    realm_id, proxy = create_shared_realm("project"), DelayingProxy(alpha)
    run_cli("circle", "create", "project/tasks", "-c", "alpha")
    run_cli("grant", "issue", "agent", "--circle", "project/tasks", "--output", "agent.json", "-c", "alpha")
    options = ["-c", "alpha", "--credential", "agent.json", "--endpoint", proxy.url]
    command = [BINARY, "post", "project/tasks", "--lines", "--file", "-", *options]
    proxy.may_respond.set()
    process = start_process(command, "post.log", stdin=subprocess.PIPE, text=True)
    try:
        print("first post", file=process.stdin, flush=True)
        wait_for_post("first post")
        transfer_realm(realm_id, beta, "alpha")
        run_cli("post", "project", "transferred to beta", "-c", "alpha")
        proxy.may_respond.clear()
        print("second post", file=process.stdin, flush=True)
        wait_for_post("second post")
        if not IS_CONTROL:
            transfer_realm(realm_id, alpha, "alpha")
            run_cli("post", "project", "transferred to alpha", "-c", "alpha")
    finally:
        proxy.may_respond.set()
    process.communicate()
    return process.returncode == 0, Path("post.log").read_text().strip()


run_case(run_scenario, "the agent reports its committed post as committed")
