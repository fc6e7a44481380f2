"""Like `left_realm_needs_former_station`, where gamma is only stopped after its report to the recovery.

gamma was connected after the restore, so alpha could have learned its heads. With `--control` gamma keeps running.
"""

from harness import run_case, wait_until
from harness.scenarios.left_realm import finish_recovery, has_complete_list, restore_left_realm


def run_scenario():
    alpha, beta, gamma, _, _ = restore_left_realm(megabyte_count=0)
    finish_recovery(alpha, beta, gamma, is_withdrawn=False)
    is_complete = wait_until(has_complete_list, 45)
    return is_complete, f"the list is complete: {is_complete}"


run_case(run_scenario, "within 45 s of the recovery the realm list is complete")
