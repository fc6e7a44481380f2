"""One valid event with a basis of under a minute stops a member's mirror of the realm for good.

Beta has the trial settings of archive.md: disk_budget = "64 MiB" and min_local_history = "10s". Alpha, the station, has the defaults.
A `post --lines` process at alpha posts one line, stays idle for 50 s while another process posts many, and then posts a
second line, whose basis is its first receipt. No fault is injected. `--control` posts that line from a new process.
"""

import subprocess
import time

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    processes,
    run_cli,
    run_comparison_case,
    run_json,
    wait_until,
)

EVENT_COUNT = 300_000
IDLE_SECONDS = 52
CATCH_UP_TIMEOUT_SECONDS = 90


def get_commit_number(realm, context):
    return run_json("realm", "show", realm, "-c", context)["head"]["commit_number"]


def check_catch_up():
    create_organization("alpha", worker_threads=None)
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

    idle_writer = subprocess.Popen(
        [BINARY, "post", "project", "--lines", "-f", "-", "-c", "alpha"],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        text=True,
        bufsize=1,
    )
    processes.append(idle_writer)
    start_time = time.monotonic()
    idle_writer.stdin.write("first line\n")
    time.sleep(1)
    for index in range(30):
        run_cli("post", "project", "--lines", "-f", "-", "-c", "alpha", input=f"{'x' * 100}\n" * (EVENT_COUNT // 30))
        time.sleep(max(0, start_time + 1 + 1.2 * index - time.monotonic()))
    time.sleep(max(0, start_time + IDLE_SECONDS - time.monotonic()))
    if time.monotonic() > start_time + 59:
        raise RuntimeError(f"posting EVENT_COUNT={EVENT_COUNT} events took longer than the client keeps its basis")
    print(
        f"before the second line: alpha is at commit {get_commit_number(realm, 'alpha')}, beta at {get_commit_number(realm, 'beta')}"
    )
    if IS_CONTROL:
        run_cli("post", "project", "second line", "-c", "alpha")
    else:
        idle_writer.stdin.write("second line\n")
    idle_writer.stdin.close()
    if idle_writer.wait(30):
        raise RuntimeError(f"`post --lines` exited with status {idle_writer.returncode}")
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
