"""After SIGKILL, a member discards its stored commits of every realm from one commit with an old basis on.

Beta has dropped the history of alpha's realm, with `min_local_history` below 10 minutes. It applies an event whose basis it has
dropped, and then serves a post of gamma's realm. After SIGKILL it cannot serve gamma's realm while gamma is down, although alpha runs.
`--control` gives the event a current basis.
"""

import contextlib
import os
import time

from harness import (
    IS_CONTROL,
    ContextSigner,
    create_organization,
    create_pending_realm,
    run_cli,
    run_comparison_case,
    run_json,
    submit_request,
    wait_until,
)

MARKER = "dropped-message"
MESSAGE_POST = bytes([10])


def contains_marker(node):
    for path in (node.directory / "data/mirror").rglob("*"):
        with contextlib.suppress(OSError):
            if MARKER.encode() in path.read_bytes():
                return True
    return False


def read_head(realm, context):
    result = run_cli("realm", "show", realm, "--retry-timeout", "5s", "-c", context, check=False)
    return result.stderr.strip() or run_json("realm", "show", realm, "-c", context)["head"]["commit_number"]


def check_restart():
    (alpha,), (gamma,) = (
        create_organization("alpha", worker_threads=None),
        create_organization("gamma", worker_threads=None),
    )
    (beta,) = create_organization(
        "beta", tables='[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "1s"\n', worker_threads=None
    )
    realm, bob = create_pending_realm()
    run_cli("realm", "create", "unrelated", "-c", "gamma")
    unrelated_realm = run_json("realm", "show", "unrelated", "-c", "gamma")["id"]
    gamma.run_command("consortium", "join", "consortium.json")
    run_cli("invite", bob, "unrelated", "-c", "gamma")
    # Current values fill more than an eighth of the budget, so the mirror also drops its basis window.
    for index in range(10):
        run_cli("record", "put", realm, f"key{index}", "-f", "-", "-c", "alpha", input=os.urandom(200_000).hex())

    def post_filler():
        return run_json("post", realm, "-f", "-", "-c", "alpha", input=os.urandom(200_000).hex())["event_id"]

    post_ids = [post_filler() for _ in range(10)]
    signer = ContextSigner("alpha.json", "alpha", realm, post_ids[-1])
    event = signer.sign_event(MESSAGE_POST, b"post")
    run_cli("post", realm, MARKER, "-c", "alpha")
    wait_until(lambda: contains_marker(beta), 70, "beta stores the message", interval_seconds=0.1)
    wait_until(lambda: post_filler() and not contains_marker(beta), 90, "beta drops the message", interval_seconds=0.1)
    time.sleep(12)
    if IS_CONTROL:
        event = signer.sign_event(MESSAGE_POST, b"post")
    commit_number = read_head(realm, "alpha")
    submit_request(alpha, [event])
    wait_until(
        lambda: read_head(realm, "beta") == commit_number + 1, 40, "beta applies the event", interval_seconds=0.1
    )
    run_cli("post", "unrelated", "post", "-c", "gamma")
    expected = read_head(unrelated_realm, "gamma")
    wait_until(
        lambda: read_head(unrelated_realm, "beta") == expected, 30, "beta serves gamma's post", interval_seconds=0.1
    )

    gamma.stop_server()
    beta.kill_server()
    beta.start_server()
    beta.wait_until_ready()
    time.sleep(5)
    return expected, read_head(unrelated_realm, "beta")


run_comparison_case(check_restart)
