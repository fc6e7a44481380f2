"""A list must not be complete without a realm that the node is replaying past a denied former station (READ-13).

The control denies nothing.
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
    run_json,
    transfer_realm,
    wait_until,
)


def run_scenario():
    link = ThrottledLink("network")
    alpha, beta, gamma = (Organization(name, prepare_node=link.add_node) for name in ("alpha", "beta", "gamma"))
    (member,) = gamma.nodes
    realm = create_realm("project", "alpha", "beta")
    denied_station = run_json("realm", "show", realm, "-c", "alpha")["head"]["station"]
    member.restart_server("" if IS_CONTROL else f'[federation.mirror_policy]\ndenied_stations = ["{denied_station}"]\n')
    post_filler(realm, "alpha", 6 << 20)
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    link.bytes_per_second = 1 << 20
    run_cli("invite", gamma.person_reference, realm, "-c", "alpha")
    wait_until(lambda: member.get_operator_json(f"/realms/{realm}/head"), 60, "the replay begins")
    return "0 wrong lists", f"{count_wrong_lists(realm, 'gamma')} wrong lists"


run_comparison_case(run_scenario)
