"""The scenario of a restored organization whose removal from a transferred realm no station can certify."""

import json

from harness import IS_CONTROL, Organization, create_realm, post_filler, retry_cli, run_cli, run_json, wait_until

EXPECTED = "within 45 s of the recovery the realm list is complete, and the offboarding of an unrelated person finishes"


def has_complete_list():
    result = run_cli("realm", "list", "--json", "-c", "alpha", "--retry-timeout", "2s", check=False)
    return result.returncode == 0 and not json.loads(result.stdout)["is_incomplete"]


def get_recovery(node):
    return node.get_operator_json("/station/status")["recovery"]


def has_recovered(node):
    result = node.run_command("node", "status", check=False)
    return result.returncode == 0 and get_recovery(node) is None


def restore_left_realm(megabyte_count, prepare_node=None, later_megabyte_count=0):
    """Return the organizations, carol and the realm, once gamma has reported to alpha's recovery. beta is stopped."""
    alpha, beta, gamma = (Organization(name, prepare_node=prepare_node) for name in ("alpha", "beta", "gamma"))
    (node,) = alpha.nodes
    carol = alpha.add_person("carol")
    realm = create_realm("project", "gamma", "beta", "alpha", is_accepted=False)
    run_cli("invite", beta.add_person("owner"), realm, "--role", "owner", "-c", "gamma")
    for _ in range(megabyte_count):
        run_cli("post", realm, "--lines", "--file", "-", "-c", "gamma", input=("f" * 16384 + "\n") * 64)
    run_cli("member", "remove", realm, alpha.person_reference, "-c", "gamma")
    run_cli("post", realm, "after the removal", "-c", "gamma")
    if later_megabyte_count:
        post_filler(realm, "gamma", later_megabyte_count << 20)
    beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "gamma")
    retry_cli("post", realm, "at beta", "-c", "gamma")
    node.run_command("station", "backup", "alpha.backup")

    # Only beta announces the realm, so alpha learns of it after gamma's report.
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 1, check=False)
    assert wait_until(lambda: len(get_recovery(node)["unreported_organizations"]) == 1, 60)
    return alpha, beta, gamma, carol, realm


def finish_recovery(alpha, beta, gamma, is_withdrawn):
    if not IS_CONTROL:
        gamma.stop_servers()
    if not IS_CONTROL and is_withdrawn:
        run_cli("consortium", "withdraw", "gamma")
        alpha.nodes[0].run_command("consortium", "update", "consortium.json")
    beta.start_servers()
    assert wait_until(lambda: has_recovered(alpha.nodes[0]), 60)


def offboard_person(person):
    return run_json("person", "offboard", person.split("@")[0], "-c", "alpha-admin")


def run_scenario(megabyte_count):
    alpha, beta, gamma, carol, _ = restore_left_realm(megabyte_count)
    finish_recovery(alpha, beta, gamma, is_withdrawn=True)
    is_complete = wait_until(has_complete_list, 45)
    has_left = offboard_person(carol)["has_left_all_realms"]
    return is_complete and has_left, f"the list is complete: {is_complete}; has_left_all_realms: {has_left}"
