"""A realm that outgrows the new station's budget between the acceptance and the transfer then takes no commit.

The new station has a budget of 32 MiB and no archive, and the realm grows by 40 MiB. With `--control` it grows by 4 MiB.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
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
    (target,) = create_organization("beta", tables='[storage]\ndisk_budget = "32 MiB"\n')
    realm = create_realm("project", "alpha", "beta")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    target.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    post_filler("project/private", "alpha", (4 if IS_CONTROL else 40) << 20, line_bytes=262144)
    post_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "available", 60, "beta serves the post")
    transfer = run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", check=False)
    post = run_cli("post", realm, "after the transfer", "-c", "alpha", "--retry-timeout", "20s", check=False)
    return post.returncode == 0, f"the transfer: {summarize_result(transfer)}; the post: {summarize_result(post)}"


run_case(run_scenario, "the transfer is refused or completes, and the realm takes a post")
