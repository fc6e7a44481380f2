"""A restored organization never confirms a realm that it had left before that realm was transferred.

Its realm lists stay incomplete, so no offboarding finishes. `--control` omits the transfer.
`--shared-realm` keeps it a partner of the former station through another realm.
"""

import sys
import time

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, wait_until

EXPECTED = "within 45 s of the recovery the realm list is complete, and the offboarding of an unrelated person finishes"


def has_complete_list():
    result = run_cli("realm", "list", "-c", "alpha", "--retry-timeout", "2s", check=False)
    return result.returncode == 0 and "incomplete" not in result.stdout + result.stderr


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    alpha.add_person("carol")
    realm = create_realm("project", "gamma", "beta", "alpha", is_accepted=False)
    if "--shared-realm" in sys.argv:
        create_realm("shared", "gamma", "alpha", is_accepted=False)
    run_cli("member", "remove", realm, alpha.person_reference, "-c", "gamma")
    run_cli("post", realm, "after the removal", "-c", "gamma")
    if not IS_CONTROL:
        beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
        run_cli("realm", "transfer", "acceptance.json", "-c", "gamma")
    run_cli("post", realm, "last", "-c", "gamma")
    time.sleep(2)
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    alpha.restore_backup("alpha.backup")
    alpha.recover_station()
    is_complete = wait_until(has_complete_list, 45)
    has_left = run_json("person", "offboard", "carol", "-c", "alpha-admin")["has_left_all_realms"]
    doctor_lines = alpha.nodes[0].run_command("doctor", check=False).stdout.splitlines()
    return is_complete and has_left, (
        f"the list is complete: {is_complete}; has_left_all_realms: {has_left}; "
        f"{[line for line in doctor_lines if ' realms ' in line]}"
    )


run_case(run_scenario, EXPECTED)
