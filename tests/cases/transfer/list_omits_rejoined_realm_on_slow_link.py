"""No list may be complete without a realm that the organization rejoins after a transfer, also if a pull times out (READ-13).

alpha's copy names the former station, so the present one's pull has a time limit. The control transfers nothing.
"""

from harness import (
    IS_CONTROL,
    Organization,
    ThrottledLink,
    count_wrong_lists,
    create_realm,
    post_filler,
    retry_cli,
    run_cli,
    run_comparison_case,
    transfer_realm,
    wait_for_head,
    wait_until,
)


def run_scenario():
    link = ThrottledLink("network")
    alpha, beta, gamma = (Organization(name, prepare_node=link.add_node) for name in ("alpha", "beta", "gamma"))
    (member,) = alpha.nodes
    realm = create_realm("project", "gamma", "beta", "alpha")
    run_cli("member", "remove", realm, alpha.person_reference, "-c", "gamma")
    wait_for_head(realm, gamma.nodes[0], member)
    get_commit_number = lambda: member.get_operator_json(f"/realms/{realm}/head")["commit_number"]
    removal_number = get_commit_number()
    post_filler(realm, "gamma", 8 << 20)
    if not IS_CONTROL:
        transfer_realm(realm, beta.nodes[0], "gamma")
        retry_cli("post", realm, "after the transfer", "-c", "beta")
    link.bytes_per_second = 1 << 20
    run_cli("invite", alpha.person_reference, realm, "-c", "gamma")
    wait_until(lambda: get_commit_number() > removal_number, 60, "the replay begins")
    return "0 wrong lists", f"{count_wrong_lists(realm, 'alpha')} wrong lists"


run_comparison_case(run_scenario)
