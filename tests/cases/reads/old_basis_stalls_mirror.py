"""One valid event with a basis of under a minute stops a member's mirror of the realm for good.

Beta has the trial settings of archive.md: disk_budget = "64 MiB" and min_local_history = "10s". Alpha, the station, has the defaults.
A client at alpha signs a post, and submits it after another process has posted many, at least 50 s later. No fault is injected.
`--control` signs that post on the current head.
"""

import time

from harness import (
    IS_CONTROL,
    ContextSigner,
    create_organization,
    run_cli,
    run_comparison_case,
    run_json,
    submit_request,
    wait_until,
)

EVENT_COUNT = 300_000
IDLE_SECONDS = 16
MESSAGE_POST = bytes([10])
CATCH_UP_TIMEOUT_SECONDS = 90


def get_commit_number(realm, context):
    return run_json("realm", "show", realm, "-c", context)["head"]["commit_number"]


def check_catch_up():
    (alpha,) = create_organization("alpha", worker_threads=None)
    (beta,) = create_organization(
        "beta", tables='[storage]\ndisk_budget = "64 MiB"\nmin_local_history = "10s"\n', worker_threads=None
    )
    identity = run_json("whoami", "-c", "beta")["identity"]
    bob = f"{identity['person']}@beta" if isinstance(identity, dict) else identity
    run_cli("realm", "create", "project", "-c", "alpha")
    realm = run_json("realm", "show", "project", "-c", "alpha")["id"]
    wait_until(
        lambda: run_cli("invite", bob, "project", "-c", "alpha", check=False).returncode == 0,
        30,
        "alpha knows beta",
        interval_seconds=0.1,
    )

    signer = ContextSigner("alpha.json", "alpha", realm, run_json("post", realm, "first", "-c", "alpha")["event_id"])
    event = signer.sign_event(MESSAGE_POST, b"second")
    start_time = time.monotonic()
    for index in range(30):
        run_cli("post", "project", "--lines", "-f", "-", "-c", "alpha", input=f"{'x' * 100}\n" * (EVENT_COUNT // 30))
        time.sleep(max(0, start_time + 1.2 * index - time.monotonic()))
    time.sleep(IDLE_SECONDS)
    print(
        f"before the second post: alpha is at commit {get_commit_number(realm, 'alpha')}, beta at {get_commit_number(realm, 'beta')}"
    )
    if IS_CONTROL:
        event = signer.sign_event(MESSAGE_POST, b"second")
    submit_request(alpha, [event])
    assert run_json("events", realm, "--id", event[0], "-c", "alpha")["event"]["event_id"] == event[0]
    run_cli("post", "project", "last line", "-c", "alpha")

    expected, deadline = get_commit_number(realm, "alpha"), time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
    while (actual := get_commit_number(realm, "beta")) < expected and time.monotonic() < deadline:
        time.sleep(1)
    print(
        "".join(line for line in beta.run_command("doctor", check=False).stdout.splitlines(True) if "stalled" in line),
        end="",
    )
    return (f"beta is at commit {number} within {CATCH_UP_TIMEOUT_SECONDS} s" for number in (expected, actual))


run_comparison_case(check_catch_up)
