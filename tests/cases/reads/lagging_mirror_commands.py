"""While a member organization catches up, `invite` opens a circle that holds content and `record erase` erases nothing.

Both commands decide from the local mirror without `min_commit`, but the writes before them already have receipts.
"""

import signal

from harness import IS_CONTROL, create_organization, get_person_reference, run_case, run_cli, run_json, wait_until

BACKLOG_EVENT_COUNT = 400_000


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    run_cli("context", "use", "beta")
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    for arguments in (
        ["invite", get_person_reference("beta"), "project", "--role", "owner", "-c", "alpha"],
        ["realm", "accept", realm_id],
        ["circle", "create", "project/vendor"],
        ["circle", "create", "project/work"],
        ["circle", "create", "project/telemetry", "-c", "alpha"],
    ):
        wait_until(lambda: run_cli(*arguments, check=False).returncode == 0, 30, arguments, interval_seconds=0.1)
    run_cli("grant", "issue", "guest", "--credential", "beta-admin.json", "-o", "guest.json")
    run_cli("record", "put", "project/work", "password", "secret")
    wait_until(
        lambda: run_cli("record", "get", "project/work", "password", check=False).returncode == 0,
        30,
        "the record",
        interval_seconds=0.1,
    )

    if not IS_CONTROL:
        beta.process.send_signal(signal.SIGSTOP)
    run_cli(
        "post", "project/telemetry", "--lines", "--file", "-", "-c", "alpha", input="sample\n" * BACKLOG_EVENT_COUNT
    )
    beta.process.send_signal(signal.SIGCONT)

    run_cli("post", "project", "internal only")
    invite_status = run_cli("invite", "guest", "project/vendor", check=False).returncode
    run_cli("record", "put", "project/work", "password", "replaced", "--expect", "any")
    erasure = run_cli("record", "erase", "project/work", "password", check=False)

    run_cli("post", "project/work", "marker")
    wait_until(lambda: "marker" in run_cli("events", "project/work").stdout, 60, "the catch-up", interval_seconds=0.1)
    is_exposed = "internal only" in run_cli("events", f"{realm_id}/", "--credential", "guest.json", check=False).stdout
    is_kept = erasure.returncode == 0 and "secret" in run_cli("events", "project/work").stdout
    return not is_exposed and not is_kept, (
        f"invite: exit status {invite_status}, and the guest reads the root circle's message: {is_exposed}; "
        f"erase: exit status {erasure.returncode}, {erasure.stdout.strip()!r}, and the earlier value is readable: {is_kept}"
    )


run_case(
    run_scenario,
    "after a confirmed post to the root circle, `invite` to a child fails; after a confirmed put, `erase` redacts the earlier value",
)
