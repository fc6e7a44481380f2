"""A hold of 2 s that is requested while the station ignores a jump of its clock must not last as long as the jump.

Needs libfaketime. `--control` leaves out the jump.
"""

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    enable_faketime,
    run_case,
    run_cli,
    set_clock_offset,
    summarize_result,
    wait_until,
)


def run_scenario():
    (node,) = create_organization("alpha", prepare_node=enable_faketime)
    add_person("other", "alpha", [node])
    realm = create_realm("project", "alpha", "other")
    run_cli("record", "put", realm, "task", "todo", "--expect", "absent", "-c", "alpha")
    is_jump_ignored = lambda: node.get_replica_status()["ignored_clock_jump_ms"] > 0
    claim_task = lambda person, **options: run_cli(
        "record", "claim", realm, "task", "--hold", "2s", "-c", person, check=False, **options
    )
    if not IS_CONTROL:
        set_clock_offset(node, "+48h")
        wait_until(is_jump_ignored, 30, "the jump")
    first_claim = claim_task("alpha", env=node.process_options["env"])
    set_clock_offset(node, "+0")
    wait_until(lambda: not is_jump_ignored(), 30, "the correction")
    has_passed = wait_until(lambda: claim_task("other").returncode == 0, 30, interval_seconds=1)
    is_explained = first_claim.returncode == 0 or "ignores a jump" in first_claim.stderr
    return has_passed and is_explained, f"{has_passed=}; the first claim: {summarize_result(first_claim)}"


run_case(run_scenario, "after the correction, another worker can claim the task")
