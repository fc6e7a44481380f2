"""`person offboard` reports success for a grant that an earlier offboarding revoked, and the person stays renewable.

Promise: AUTH-15; cli.md ("The command succeeds once the keys are revoked"). The person left with `--keep-memberships`,
returned, and their new grant has expired. Another administrator offboards them on the same machine. The control deletes
the first offboarding's file, so that the command fails and names the remedy.
"""

import shutil
import time

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

EXPECTED = "the offboarding fails, or the renewal does"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("grant", "issue", "bob", "-o", "old.json", *ADMINISTRATOR)
    person_id = run_cli("whoami", "--credential", "old.json").stdout.partition("@")[0]
    run_cli("person", "offboard", "bob", "--keep-memberships", *ADMINISTRATOR)
    public_key = run_json("key", "generate", "new.json")["public_key"]
    options = ["--public-key", public_key, "--previous-bundle", "old.json", "--lifetime", "2s", "-o", "bundle.json"]
    run_cli("person", "rotate-key", person_id, *options, *ADMINISTRATOR)
    run_cli("key", "install", "new.json", "bundle.json")
    time.sleep(3)
    run_cli("grant", "issue", "successor", "--root-key", "alpha-keys/root.key", "-o", "successor.json")
    if IS_CONTROL:
        shutil.rmtree("home/offboarding")
    offboarding = run_cli("person", "offboard", person_id, "--credential", "successor.json", check=False)
    renewal = run_cli("grant", "renew", "new.json", "--lifetime", "1h", *ADMINISTRATOR, check=False)
    statuses = offboarding.returncode, renewal.returncode
    return statuses != (0, 0), f"the offboarding and the renewal exited with {statuses}"


run_case(run_scenario, EXPECTED)
