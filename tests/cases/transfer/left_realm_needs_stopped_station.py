"""Like `left_realm_needs_former_station`, where gamma is only stopped after its report, and stays in the consortium.

gamma has since added the person to another realm, which alpha cannot know. So no offboarding may finish until gamma runs
again. Then the list must become complete, and the person must leave that realm. With `--control` gamma keeps running.
"""

from harness import IS_CONTROL, run_case, run_cli, wait_until
from harness.scenarios.left_realm import finish_recovery, has_complete_list, offboard_person, restore_left_realm


def run_scenario():
    alpha, beta, gamma, carol, _ = restore_left_realm(megabyte_count=0)
    # alpha cannot learn of this realm, and receives the same messages as without it.
    alpha.stop_servers()
    run_cli("realm", "create", "later", "-c", "gamma")
    run_cli("invite", carol, "later", "-c", "gamma")
    is_member = lambda: carol.split("@")[0] in run_cli("member", "list", "later", "--json", "-c", "gamma").stdout
    assert is_member()
    if not IS_CONTROL:
        gamma.stop_servers()
    alpha.nodes[0].start_server()
    finish_recovery(alpha, beta, gamma, is_withdrawn=False)
    if not IS_CONTROL:
        if offboard_person(carol)["has_left_all_realms"]:
            return False, "the offboarding has finished while carol is in a realm of the stopped gamma"
        gamma.start_servers()
    is_complete = wait_until(has_complete_list, 45)

    def has_finished():
        report = offboard_person(carol)
        print(report)
        # Only a station whose heads the node has not reached may leave an attempt unfinished.
        assert report["has_left_all_realms"] or report["unconfirmed_stations"], report
        return report["has_left_all_realms"]

    has_left = wait_until(has_finished, 45) and not is_member()
    return is_complete and has_left, f"the list is complete: {is_complete}; carol has left gamma's realm: {has_left}"


run_case(run_scenario, "the offboarding finishes only once gamma runs, and the list is then complete")
