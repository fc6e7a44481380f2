"""Transferring a realm away makes a nearly full station without a member refuse writes to its other realms.

Before the release it copies the log into its mirror, which passes 90% of the budget and then waits for room that only
the release would free. `--control` omits the transfer.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    invite_person,
    run_case,
    run_cli,
    summarize_result,
    transfer_realm,
    wait_until,
)

BUDGET_BYTES = 64 << 20


def run_scenario():
    (former,) = create_organization("alpha", tables='[storage]\ndisk_budget = "64 MiB"\n')
    (target,) = create_organization("beta")
    other_realm, realm = create_realm("other", "alpha"), create_realm("project", "alpha")
    invite_person("beta", "project", "alpha", "--role", "owner")

    def get_used_fraction():
        return former.get_disk_usage()["used_bytes"] / BUDGET_BYTES

    while former.get_disk_usage()["governed_bytes"] < 0.79 * BUDGET_BYTES:
        run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", input=("s" * 300 + "\n") * 2000)
    run_cli("member", "leave", realm, "-c", "alpha")
    run_cli("post", other_realm, "before the transfer", "-c", "alpha")
    initial_fraction = get_used_fraction()
    if not IS_CONTROL:
        transfer_realm(realm, target, "beta")
    run_cli("post", realm, "a later commit", "-c", "beta", "--retry-timeout", "60s")

    def is_governed():
        return any(copy["is_governed"] and copy["realm"] == realm for copy in former.get_disk_usage()["realms"])

    wait_until(lambda: not is_governed(), 50)
    if not is_governed():
        head_path = f"/realms/{realm}/head"
        transfer_number = target.get_operator_json(head_path)["commit_number"] - 1
        wait_until(
            lambda: former.get_operator_json(head_path)["commit_number"] == transfer_number, 120, "the log at alpha"
        )
    post = run_cli("post", other_realm, "after the transfer", "-c", "alpha", "--retry-timeout", "20s", check=False)
    return post.returncode == 0, (
        f"the use went from {initial_fraction:.0%} to {get_used_fraction():.0%}; alpha keeps its copy: {is_governed()}; "
        f"a post to the other realm: {summarize_result(post)}"
    )


run_case(run_scenario, "the former station still commits a post to its other realm")
