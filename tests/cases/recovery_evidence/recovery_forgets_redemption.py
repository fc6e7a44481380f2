"""An enrolment code that was redeemed after the backup can be redeemed again, with another key, after a recovery.

docs/cli.md: "A code works once". `--control` takes the backup after the redemption.
"""

import os
from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

ADMINISTRATOR_OPTIONS = ["-c", "alpha", "--credential", "alpha-admin.json"]


def run_scenario():
    (node,) = create_organization(
        "alpha", tables='[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive")
    )
    Path("people.csv").write_text("email\ndana@example.org\nerik@example.org\n")
    run_cli("enrolment", "import", "people.csv", "--output", "codes.csv", *ADMINISTRATOR_OPTIONS)
    code = Path("codes.csv").read_text().splitlines()[1].split(",")[2]
    node.run_command("station", "backup", "before.backup")
    run_cli("enrolment", "redeem", code, "--output", "dana.json", "-c", "alpha")
    assert run_json("enrolment", "approve", *ADMINISTRATOR_OPTIONS)["approved"], "no redemption was approved"
    run_cli("post", create_realm("project", "alpha"), "AFTER-THE-REDEMPTION", "-c", "alpha")
    wait_until(lambda: find_files_with("archive", "AFTER-THE-REDEMPTION"), 60, "a later post is archived")
    node.run_command("station", "backup", "after.backup")

    restore_backup(node, "after.backup" if IS_CONTROL else "before.backup")
    recover_station(node, "alpha")
    environment = dict(os.environ, REALMLOG_HOME=str(WORK_DIRECTORY / "other-home"))
    result = run_cli("enrolment", "redeem", code, "--endpoint", node.url, env=environment, check=False)
    run_cli("enrolment", "import", "people.csv", "--output", "codes.csv", *ADMINISTRATOR_OPTIONS)
    rows = [line.split(",") for line in Path("codes.csv").read_text().splitlines()[1:]]
    emails = [row[0] for row in rows]
    first = run_cli("enrolment", "redeem", rows[-1][2], "--endpoint", node.url, env=environment, check=False)
    return result.returncode != 0 and emails == ["erik@example.org"] and first.returncode == 0, (
        f"the second redemption: {summarize_result(result)}; the next import has codes for {emails}; "
        f"erik's redemption: {summarize_result(first)}"
    )


run_case(run_scenario, "the station refuses a second redemption of dana's code, and the next import enrols erik")
