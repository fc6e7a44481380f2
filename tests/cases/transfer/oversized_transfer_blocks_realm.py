"""A station without an archive accepts a realm that cannot fit in its budget, and the realm then takes no commit.

Neither `accept-transfer` nor `realm transfer` refuses or warns, and the owner cannot transfer the realm back.
`--control` gives the new station a budget that is large enough.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

TARGET_TABLE = f'[storage]\ndisk_budget = "{512 if IS_CONTROL else 32} MiB"\nmin_local_history = "2s"\n'


def run_scenario():
    (former,) = create_organization("alpha")
    (target,) = create_organization("beta", tables=TARGET_TABLE)
    realm, own_realm = create_realm("project", "alpha", "beta"), create_realm("own", "beta")
    post_filler(realm, "alpha", 48 << 20)
    post_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "available", 60, "beta serves the last post")
    # Status 6 is transient while the mirror is still dropping the filler.
    accept_transfer = lambda: target.run_command(
        "station", "accept-transfer", realm, "--output", "acceptance.json", check=False
    )
    deadline = time.monotonic() + 30
    while (result := accept_transfer()).returncode == 6 and time.monotonic() < deadline:
        time.sleep(1)
    if result.returncode == 0:
        result = run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", check=False)
    post = run_cli("post", realm, "after the transfer", "-c", "alpha", "--retry-timeout", "50s", check=False)
    details = f"the transfer: {summarize_result(result, 80)}; a post within 50 s: status {post.returncode}"
    if post.returncode:
        former.run_command("station", "accept-transfer", realm, "--output", "back.json", check=False)
        back = run_cli("realm", "transfer", "back.json", "-c", "alpha", "--retry-timeout", "5s", check=False)
        own_post = run_cli("post", own_realm, "own", "-c", "beta", "--retry-timeout", "5s", check=False)
        details += (
            f"; a transfer back: status {back.returncode}; a post in beta's own realm: status {own_post.returncode}; "
            f"{get_doctor_line(target, 'realms')}"
        )
    return post.returncode == 0, details


run_case(run_scenario, "the transfer is refused or completes, and the realm takes a post")
