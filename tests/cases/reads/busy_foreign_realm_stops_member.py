"""One busy realm of another station fills a member's budget, and stops its other mirrors and its own realms.

The member has the default `min_local_history` of 15 minutes, so it may drop nothing. Nobody at the member writes.
`--control` writes 8 MiB instead of 80 MiB.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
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


def run_scenario():
    create_organization("alpha")
    (member,) = create_organization(
        "beta", tables='[storage]\ndisk_budget = "64 MiB"\n' + create_archive_table("archive")
    )
    create_organization("gamma")
    busy, quiet, own = (
        create_realm("busy", "alpha", "beta"),
        create_realm("quiet", "gamma", "beta"),
        create_realm("own", "beta"),
    )
    post_filler(busy, "alpha", (8 if IS_CONTROL else 80) << 20)
    time.sleep(5)
    post_id = run_json("post", quiet, "x" * 4096, "-c", "gamma")["event_id"]
    wait_until(lambda: read_body_status(quiet, post_id, "beta") == "available", 35, interval_seconds=1)
    status = read_body_status(quiet, post_id, "beta")
    own_post = run_cli("post", own, "own", "-c", "beta", "--retry-timeout", "10s", check=False)
    return status == "available" and own_post.returncode == 0, (
        f"gamma's post at beta after 35 s: {status}; a post in beta's own realm: {summarize_result(own_post)}; {get_doctor_line(member, 'disk')}"
    )


run_case(run_scenario, "only the busy realm lags: beta serves gamma's post within 35 s, and its own realm takes a post")
