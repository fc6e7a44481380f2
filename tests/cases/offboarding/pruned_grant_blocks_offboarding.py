"""A person whose grant has expired cannot be offboarded once the organization has made any later control commit.

That commit removes the expired grant from the control state. `person offboard FULL_ID` finds the grant in the log, but
stops when its revocation is refused with `unknown_grant`. The person stays in every realm, and `grant renew` restores
them. The control makes no control commit between the expiry and the offboarding.
"""

import time

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

ADMIN_OPTIONS = ["--credential", "alpha-admin.json"]


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "leaver", "-o", "leaver.json", "--lifetime", "3s", *ADMIN_OPTIONS)
    person_id = run_json("invite", "leaver", "project")["member"]["person"]
    time.sleep(4)
    if not IS_CONTROL:
        run_cli("grant", "issue", "unrelated-agent", "-o", "agent.json")
    result = run_cli("person", "offboard", person_id, *ADMIN_OPTIONS, check=False)
    is_member = person_id in run_cli("member", "list", "project").stdout
    is_revoked = (
        "grant_revoked"
        in run_cli("grant", "renew", "leaver.json", "--lifetime", "1h", *ADMIN_OPTIONS, check=False).stderr
    )
    return (
        is_revoked and not is_member,
        f"status {result.returncode}, {is_member=}, {is_revoked=}: {result.stderr.strip()}",
    )


run_case(run_scenario, "the offboarding by full id leaves the realm and prevents a renewal")
