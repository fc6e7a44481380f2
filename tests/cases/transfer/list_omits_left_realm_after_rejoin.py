"""After `long_left_realm_needs_former_station`, beta adds alpha's person again, and alpha replays the rest of the log.

No list may be complete without the realm meanwhile (READ-13). With `--control` gamma keeps running.
"""

from harness import ThrottledLink, count_wrong_lists, run_cli, run_comparison_case, wait_until
from harness.scenarios.left_realm import finish_recovery, has_complete_list, restore_left_realm


def run_scenario():
    link = ThrottledLink("network")
    alpha, beta, gamma, carol, realm = restore_left_realm(4, link.add_node, later_megabyte_count=6)
    finish_recovery(alpha, beta, gamma, is_withdrawn=True)
    get_commit_number = lambda: (alpha.nodes[0].get_operator_json(f"/realms/{realm}/head") or {}).get("commit_number")
    wait_until(get_commit_number, 45, "alpha has the first pages")
    wait_until(has_complete_list, 45, "a complete list")
    link.bytes_per_second = 1 << 20
    run_cli("invite", carol, realm, "-c", "owner")
    last_number = beta.nodes[0].get_operator_json(f"/realms/{realm}/head")["commit_number"]
    next_number = min(get_commit_number() + 1, last_number)
    wait_until(lambda: get_commit_number() >= next_number, 60, "the replay continues")
    return "0 wrong lists", f"{count_wrong_lists(realm, 'carol')} wrong lists"


run_comparison_case(run_scenario)
