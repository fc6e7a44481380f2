"""`grant renew` restores a revoked person whose credential file has expired.

Only the client refuses the renewal of a revoked person, and it treats `grant_expired` as "not revoked".
A person has renewed once and is offboarded by name, which revokes only live grants. The administrator then renews a copy of the
first, expired file. A file that was itself revoked before it expired is checked too. `--control` uses files that have not expired.
"""

import shutil
import time

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli

ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    for name in ("revoked", "offboarded"):
        run_cli(
            "grant", "issue", name, "-o", f"{name}.json", "--lifetime", "1h" if IS_CONTROL else "10s", *ADMINISTRATOR
        )
        run_cli("invite", name, realm)
    shutil.copy("offboarded.json", "current.json")
    run_cli("grant", "renew", "current.json", "--lifetime", "1h", *ADMINISTRATOR)
    run_cli("grant", "revoke", "revoked", *ADMINISTRATOR)
    time.sleep(12)
    run_cli("person", "offboard", "offboarded", "--keep-memberships", *ADMINISTRATOR)
    results = {}
    for name in ("revoked", "offboarded"):
        renewal = run_cli("grant", "renew", f"{name}.json", "--lifetime", "1h", *ADMINISTRATOR, check=False)
        results[name] = (
            renewal.returncode,
            run_cli("post", realm, "again", "--credential", f"{name}.json", check=False).returncode,
        )
    return all(
        post_status != 0 for _, post_status in results.values()
    ), f"exit statuses of `grant renew` and of a post: {results}"


run_case(run_scenario, "`grant renew` refuses both files, and neither person can post")
