"""A recovery makes archived grants live again without their names, so a revocation by name misses them.

AUTH-15: `person offboard` revokes all keys of a person. AUTH-16: a repeated import gives codes only to new people.
A person is enrolled after the backup and returns from the archive. The administrator repeats the routine import, which
takes the person for a new one, and later offboards that address. The control takes the backup after the enrolment.
"""

import csv
import os
import subprocess
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    Organization,
    create_realm,
    run_case,
    run_cli,
    summarize_result,
    wait_until,
)

EXPECTED = "the repeated import issues no code, and the person's post is denied after `person offboard EMAIL`"
EMAIL = "carol@alpha.example"


def import_and_enrol(organization, credential_path):
    """Import people.csv and complete the enrolment of its person. Return False if the import issues no code."""
    run_cli("enrolment", "import", "people.csv", "--output", "codes.csv", "-c", "alpha-admin")
    rows = list(csv.DictReader(open("codes.csv", encoding="utf-8-sig")))
    if rows:
        redeem = ["enrolment", "redeem", rows[0]["code"], "--output", credential_path]
        environment = os.environ | {"REALMLOG_HOME": str(WORK_DIRECTORY / f"{credential_path}.home")}
        run_cli(*redeem, *organization.list_endpoint_options(), env=environment, check=False)
        run_cli("enrolment", "approve", "-c", "alpha-admin")
        run_cli(*redeem, *organization.list_endpoint_options(), env=environment)
    return bool(rows)


def run_scenario():
    alpha = Organization("alpha")
    (node,) = alpha.nodes
    Path("archive").mkdir()
    node.stop_server()
    with open(node.directory / "node.toml", "a") as config_file:
        config_file.write('[storage]\nmin_local_history = "1s"\n')
        config_file.write(f'[archive]\ndirectory = "{WORK_DIRECTORY}/archive"\ninterval = "1s"\n')
    node.start_server()
    node.wait_until_ready()
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "before.backup")

    Path("people.csv").write_text(f"email\n{EMAIL}\n")
    assert import_and_enrol(alpha, "first.json")
    assert not import_and_enrol(alpha, "unused.json")
    run_cli("invite", EMAIL, realm, "-c", "alpha")
    first_options = ["-c", "alpha", "--credential", "first.json"]
    run_cli("post", realm, "ARCHIVED-MARKER", *first_options)
    assert wait_until(lambda: subprocess.run(["grep", "-rqs", "ARCHIVED-MARKER", "archive"]).returncode == 0, 30)
    time.sleep(2)
    node.run_command("station", "backup", "after.backup")

    alpha.restore_backup("after.backup" if IS_CONTROL else "before.backup")
    alpha.recover_station()
    run_cli("post", realm, "the grant has returned", *first_options)
    has_second_code = import_and_enrol(alpha, "second.json")
    offboarding = run_cli("person", "offboard", EMAIL, "-c", "alpha-admin", check=False)
    post = run_cli("post", realm, "after the offboarding", *first_options, check=False)
    return not has_second_code and post.returncode == 3, (
        f"the import issued a second code: {has_second_code}; offboard: {summarize_result(offboarding)!r}; "
        f"the person's post afterwards: {summarize_result(post)}"
    )


run_case(run_scenario, EXPECTED)
