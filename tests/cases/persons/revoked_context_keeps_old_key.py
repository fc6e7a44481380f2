"""`person rotate-key --root-key --previous-bundle` succeeds and leaves the old key valid if its own credential is revoked.

Promise: AUTH-15. The command takes `grant_revoked` from its listing of the person's keys for an empty list. The control
does not revoke the administrator.
"""

from harness import IS_CONTROL, create_organization, get_person_reference, run_case, run_cli, run_json

EXPECTED = "the rotation fails, or the old key is refused"
OPTIONS = ["--root-key", "alpha-keys/root.key", "--credential", "alpha-admin.json"]


def run_scenario():
    create_organization("alpha", worker_threads=None)
    person = get_person_reference("alpha").split("@")[0]
    if not IS_CONTROL:
        run_cli("grant", "revoke", "admin", *OPTIONS)
    public_key = run_json("key", "generate", "new.json")["public_key"]
    arguments = [person, "--public-key", public_key, "--previous-bundle", "alpha.json", "-o", "bundle.json"]
    statuses = (
        run_cli("person", "rotate-key", *arguments, *OPTIONS, check=False).returncode,
        run_cli("realm", "create", "project", check=False).returncode,
    )
    return statuses != (0, 0), f"the rotation and a write with the old key exited with {statuses}"


run_case(run_scenario, EXPECTED)
