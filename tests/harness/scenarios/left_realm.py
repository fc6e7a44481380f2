"""The scenario of a restored organization whose removal from a transferred realm no station can certify."""

import json

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_cli, run_json, wait_until

EXPECTED = "within 45 s of the recovery the realm list is complete, and the offboarding of an unrelated person finishes"


def has_complete_list():
    result = run_cli("realm", "list", "--json", "-c", "alpha", "--retry-timeout", "2s", check=False)
    return result.returncode == 0 and not json.loads(result.stdout)["is_incomplete"]


def get_recovery(node):
    return node.get_operator_json("/station/status")["recovery"]


def has_recovered(node):
    result = node.run_command("node", "status", check=False)
    return result.returncode == 0 and get_recovery(node) is None


def check_stopped_station(gamma):
    """Return the wrong answer that alpha gives while gamma is stopped, if any. Otherwise start gamma."""
    if wait_until(has_complete_list, 15):
        return "the list is complete while gamma, which may govern any realm, is stopped"
    offboarding = run_cli("person", "offboard", "carol", "--json", "-c", "alpha-admin", check=False)
    if json.loads(offboarding.stdout)["has_left_all_realms"]:
        return "the offboarding has finished while carol is in a realm of the stopped gamma"
    gamma.start_servers()
    return None


def run_scenario(megabyte_count, is_withdrawn=True):
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    (node,) = alpha.nodes
    carol = alpha.add_person("carol")
    realm = create_realm("project", "gamma", "beta", "alpha", is_accepted=False)
    for _ in range(megabyte_count):
        run_cli("post", realm, "--lines", "--file", "-", "-c", "gamma", input=("f" * 16384 + "\n") * 64)
    run_cli("member", "remove", realm, alpha.person_reference, "-c", "gamma")
    run_cli("post", realm, "after the removal", "-c", "gamma")
    beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "gamma")
    retry_cli("post", realm, "at beta", "-c", "gamma")
    node.run_command("station", "backup", "alpha.backup")

    # Only beta announces the realm, so alpha learns of it after gamma's report.
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 1, check=False)
    assert wait_until(lambda: len(get_recovery(node)["unreported_organizations"]) == 1, 60)
    if not is_withdrawn:
        # alpha cannot learn of this realm, and receives the same messages as without it.
        alpha.stop_servers()
        run_cli("realm", "create", "later", "-c", "gamma")
        run_cli("invite", carol, "later", "-c", "gamma")
    if not IS_CONTROL:
        gamma.stop_servers()
    if not is_withdrawn:
        node.start_server()
    if not IS_CONTROL and is_withdrawn:
        run_cli("consortium", "withdraw", "gamma")
        node.run_command("consortium", "update", "consortium.json")
    beta.start_servers()
    assert wait_until(lambda: has_recovered(node), 60)

    if not IS_CONTROL and not is_withdrawn and (failure := check_stopped_station(gamma)):
        return False, failure
    is_complete = wait_until(has_complete_list, 45)

    def offboard_person():
        result = run_json("person", "offboard", carol.split("@")[0], "-c", "alpha-admin")
        print(result)
        return result["has_left_all_realms"]

    # An offboarding stays unfinished while the restarted gamma has commits that alpha lacks.
    has_left = offboard_person() if is_withdrawn else wait_until(offboard_person, 45)
    return is_complete and has_left, f"the list is complete: {is_complete}; has_left_all_realms: {has_left}"
