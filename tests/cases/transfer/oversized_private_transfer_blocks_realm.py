"""`accept-transfer` accepts a realm whose private circle exceeds the new station's budget, and the realm then takes no commit.

The circle has 40 MiB of bodies. The new station is outside it, and has a budget of 32 MiB and no archive.
`--control` posts the bodies to the root circle.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    commit_transfers_before_copy,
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
    commit_transfers_before_copy()
    create_organization("alpha")
    (target,) = create_organization("beta", tables=TARGET_TABLE)
    realm = create_realm("project", "alpha", "beta")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    Path("body.txt").write_text("x" * 500_000)
    for _ in range(84):
        run_cli("post", "project" if IS_CONTROL else "project/private", "--file", "body.txt", "-c", "alpha")
    post_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "available", 60, "beta serves the post")
    acceptance = target.run_command("station", "accept-transfer", realm, "--output", "acceptance.json", check=False)
    if acceptance.returncode:
        return "disk_budget" in acceptance.stderr, f"accept-transfer: {summarize_result(acceptance)}"
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    post = run_cli("post", realm, "after the transfer", "-c", "alpha", "--retry-timeout", "30s", check=False)
    return post.returncode == 0, f"the post: {summarize_result(post)}; {get_doctor_line(target, 'realms')}"


run_case(run_scenario, "accept-transfer refuses the realm, or the realm takes a post after the transfer")
