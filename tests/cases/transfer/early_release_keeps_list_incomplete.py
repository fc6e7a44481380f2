"""A nearly full former station without a member releases a realm of short messages, and must fetch its log again.

Without room for that, its realm lists stay incomplete, and no offboarding finishes. `--control` fills only 30% of the budget.
"""

import json

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    invite_person,
    run_case,
    run_cli,
    summarize_result,
    transfer_realm,
    wait_until,
)

BUDGET_BYTES = 32 << 20


def has_complete_list():
    result = run_cli("realm", "list", "--json", "-c", "alpha", "--retry-timeout", "2s", check=False)
    return result.returncode == 0 and not json.loads(result.stdout)["is_incomplete"]


def run_scenario():
    (former,) = create_organization("alpha", tables='[storage]\ndisk_budget = "32 MiB"\n')
    (target,) = create_organization("beta")
    add_person("carol", "alpha", [former])
    other_realm, realm = create_realm("other", "alpha"), create_realm("project", "alpha")
    invite_person("beta", "project", "alpha", "--role", "owner")
    while former.get_disk_usage()["governed_bytes"] < (0.3 if IS_CONTROL else 0.78) * BUDGET_BYTES:
        run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", input=("s" * 100 + "\n") * 1500)
    run_cli("member", "leave", realm, "-c", "alpha")
    transfer_realm(realm, target, "beta")
    run_cli("post", realm, "a later commit", "-c", "beta", "--retry-timeout", "60s")

    def is_governed():
        return any(copy["is_governed"] and copy["realm"] == realm for copy in former.get_disk_usage()["realms"])

    is_released = wait_until(lambda: not is_governed(), 70)
    is_complete = wait_until(has_complete_list, 150)
    post = run_cli("post", other_realm, "after the transfer", "-c", "alpha", "--retry-timeout", "5s", check=False)
    offboarding = run_cli("person", "offboard", "carol", "--credential", "alpha-admin.json", check=False)
    usage = {name: value for name, value in former.get_disk_usage().items() if name.endswith("_bytes")}
    return is_complete, (
        f"{is_released=}; {is_complete=}; {usage}; post: {summarize_result(post)}; "
        f"offboarding: {summarize_result(offboarding)}"
    )


run_case(run_scenario, "within 150 s of the release, the former station's realm list is complete")
