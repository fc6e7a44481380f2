"""A `grant renew` that overlaps `person offboard` leaves the person a live key, and both commands report success.

Promise: AUTH-15 (`person offboard` revokes all keys of a person); cli.md (`grant renew` refuses a revoked person). The
offboarding lists the grants once, and only the client checks that a renewed person is not revoked. The control lets the
renewal finish first.
"""

from harness import BINARY, IS_CONTROL, create_organization, run_case, run_cli, run_json, start_process

EXPECTED = "after a finished offboarding, the person's file is refused"
TRIAL_COUNT = 20
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    live_count = 0
    for trial in range(TRIAL_COUNT):
        name, path = f"leaver-{trial}", f"leaver-{trial}.json"
        run_cli("grant", "issue", name, "-o", path, "--lifetime", "30d", *ADMINISTRATOR)
        run_cli("invite", name, "project")
        renewal = start_process([BINARY, "grant", "renew", path, *ADMINISTRATOR], "renewal.log")
        if IS_CONTROL:
            renewal.wait(60)
        assert run_json("person", "offboard", name, *ADMINISTRATOR)["has_left_all_realms"]
        renewal.wait(60)
        live_count += run_cli("realm", "create", name, "--credential", path, check=False).returncode == 0
    return live_count == 0, f"{live_count} of {TRIAL_COUNT} offboarded persons could still create a realm"


run_case(run_scenario, EXPECTED)
