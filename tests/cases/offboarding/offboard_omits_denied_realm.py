"""`person offboard` reports that a person has left all realms, although the mirror policy hides one of them.

Promise: AUTH-15 (it leaves every open realm, or lists what remains).
Trigger: the person is added to a realm in `denied_realms`. Its station reports that realm, and the node ignores it.
The person stays a member, and the command cannot be repeated.
The control denies no realm.
"""

import time

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, run_json

EXPECTED = "the person has left the realm, or has_left_all_realms is false"


def run_scenario():
    Organization("alpha")
    realm = create_realm("project", "alpha")
    settings = "" if IS_CONTROL else f'[federation.mirror_policy]\ndenied_realms = ["{realm}"]\n'
    reference = Organization("beta", tables=settings).add_person("leaver")
    retry_cli("invite", reference, realm, "-c", "alpha")
    time.sleep(2)
    person = reference.partition("@")[0]
    report = run_json("person", "offboard", person, "-c", "beta-admin")
    is_member = person in run_cli("member", "list", realm, "-c", "alpha", "--json").stdout
    repetition = run_cli("person", "offboard", person, "-c", "beta-admin", check=False)
    has_left = report["has_left_all_realms"]
    return not (is_member and has_left), (
        f"has_left_all_realms: {has_left}; still a member: {is_member}; a repetition has status {repetition.returncode}"
    )


run_case(run_scenario, EXPECTED)
