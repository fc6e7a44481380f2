"""No offboarding finishes after a denied realm's owner has removed the organization's last member.

Promise: AUTH-15. The node never applies the removal, and the station reports that commit for ever. The offboarded person
was enrolled after the removal and has never been a member of any realm. The control denies no realm.
"""

import time

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, run_json

EXPECTED = "has_left_all_realms is true for a person without realms, while all stations are reachable"


def run_scenario():
    Organization("alpha")
    realm = create_realm("project", "alpha")
    settings = "" if IS_CONTROL else f'[federation.mirror_policy]\ndenied_realms = ["{realm}"]\n'
    beta = Organization("beta", tables=settings)
    retry_cli("invite", beta.person_reference, realm, "-c", "alpha")
    run_cli("member", "remove", realm, beta.person_reference, "-c", "alpha")
    run_cli("realm", "close", realm, "-c", "alpha")
    beta.add_person("leaver")
    time.sleep(2)
    report = run_json("person", "offboard", "leaver", "-c", "beta-admin")
    return report["has_left_all_realms"], report


run_case(run_scenario, EXPECTED)
