"""A list must not be complete without a realm whose replay past a denied former station a restart ended (READ-13).

Both other organizations are killed during the replay, and the member restarts. In the control it keeps running.
"""

import json
import signal

from harness import (
    IS_CONTROL,
    Organization,
    ThrottledLink,
    create_realm,
    post_filler,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    stop_servers,
    transfer_realm,
    wait_until,
)


def run_scenario():
    link = ThrottledLink("network")
    alpha, beta, gamma = (Organization(name, prepare_node=link.add_node) for name in ("alpha", "beta", "gamma"))
    (member,) = gamma.nodes
    realm = create_realm("project", "alpha", "beta")
    denied_station = run_json("realm", "show", realm, "-c", "alpha")["head"]["station"]
    member.restart_server(f'[federation.mirror_policy]\ndenied_stations = ["{denied_station}"]\n')
    post_filler(realm, "alpha", 12 << 20)
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    link.bytes_per_second = 1 << 19
    run_cli("invite", gamma.person_reference, realm, "-c", "alpha")
    wait_until(lambda: member.get_operator_json(f"/realms/{realm}/head"), 60, "the replay begins")
    stop_servers([*alpha.nodes, *beta.nodes], signal.SIGKILL)
    if not IS_CONTROL:
        member.restart_server()

    def is_list_wrong():
        realm_list = json.loads(retry_cli("realm", "list", "--json", "-c", "gamma").stdout)
        return not realm_list["is_incomplete"] and all(view["id"] != realm for view in realm_list["realms"])

    is_wrong = wait_until(is_list_wrong, 60, interval_seconds=1)
    return not is_wrong, f"a complete list omits the realm: {is_wrong}"


run_case(run_scenario, "each list has the realm or is incomplete")
