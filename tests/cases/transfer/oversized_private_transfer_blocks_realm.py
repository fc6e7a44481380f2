"""A realm whose private circle exceeds the new station's budget is transferred, and then takes no commit.

The circle has 40 MiB of bodies. The new station is outside it, and has a budget of 32 MiB and no archive.
`--control` posts the bodies to the root circle.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

TARGET_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'


def run_scenario():
    create_organization("alpha")
    (target,) = create_organization("beta", tables=TARGET_TABLE)
    realm = create_realm("project", "alpha", "beta")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    Path("body.txt").write_text("x" * 500_000)
    for _ in range(84):
        run_cli("post", "project" if IS_CONTROL else "project/private", "--file", "body.txt", "-c", "alpha")
    post_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "available", 60, "beta serves the post")
    target.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    transfer = run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", check=False)
    post = run_cli("post", realm, "after the transfer", "-c", "alpha", "--retry-timeout", "30s", check=False)
    return post.returncode == 0 and (transfer.returncode == 0 or "disk_budget" in transfer.stderr), (
        f"the transfer: {summarize_result(transfer)}; the post: {summarize_result(post)}; "
        f"{get_doctor_line(target, 'realms')}"
    )


run_case(run_scenario, "the transfer completes or is refused for disk_budget, and the realm takes a post")
