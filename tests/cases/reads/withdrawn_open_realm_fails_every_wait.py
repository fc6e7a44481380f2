"""The station of an open realm is withdrawn, and every later `grant revoke --wait` of a member fails.

No command can end that membership, and the station cannot confirm. The wait must fail until the operator denies that
station, and then name it. The control withdraws nobody, so the denial must change nothing.
"""

import json

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    (node,) = alpha.nodes
    realm = create_realm("project", "beta", "alpha", is_accepted=False)
    station_id = node.get_operator_json(f"/realms/{realm}/head")["station"]
    for name in ["carol", "dave"]:
        alpha.add_person(name)
    if not IS_CONTROL:
        run_cli("consortium", "withdraw", "beta")
        node.run_command("consortium", "update", "consortium.json")
        result = run_cli("grant", "revoke", "carol", "--wait", "-c", "alpha-admin", check=False)
        if result.returncode != 6:
            return False, f"before the denial: {summarize_result(result)}"
    node.restart_server(f'[federation.mirror_policy]\ndenied_stations = ["{station_id}"]\n')
    result = run_cli("grant", "revoke", "dave", "--wait", "--json", "-c", "alpha-admin", check=False)
    has_station = json.loads(result.stdout)["delivery"].get("stored" if IS_CONTROL else "omitted") == [station_id]
    return result.returncode == 0 and has_station, summarize_result(result)


run_case(run_scenario, "the wait fails until the station is denied, and then succeeds and names it")
