"""After a recovery from the archive, an offboarded person's expired file can be renewed.

Promise: AUTH-15. The backup holds only an expired grant of that person, so no revocation names it. Another person was
offboarded and has returned, and must keep working. In the control, the backup follows all of that.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
)

ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    (node,) = create_organization("alpha", tables=create_archive_table("archive"))
    run_cli("grant", "issue", "leaver", "-o", "expired.json", "--lifetime", "2s", *ADMINISTRATOR)
    run_cli("grant", "issue", "returner", "-o", "old.json", *ADMINISTRATOR)
    person_id = run_cli("whoami", "--credential", "old.json").stdout.partition("@")[0]
    time.sleep(3)
    node.run_command("station", "backup", "early.backup")
    run_cli("grant", "renew", shutil.copy("expired.json", "renewed.json"), "--lifetime", "1h", *ADMINISTRATOR)
    run_cli("person", "offboard", "returner", "--keep-memberships", *ADMINISTRATOR)
    options = ["--public-key", run_json("key", "generate", "new.json")["public_key"], "--previous-bundle", "old.json"]
    run_cli("person", "rotate-key", person_id, *options, "-o", "bundle.json", *ADMINISTRATOR)
    run_cli("key", "install", "new.json", "bundle.json")
    run_cli("person", "offboard", "leaver", *ADMINISTRATOR)
    # Without partners, this wait archives the control realm.
    run_cli("grant", "revoke", "person", "--wait", *ADMINISTRATOR)
    node.run_command("station", "backup", "late.backup")
    restore_backup(node, "late.backup" if IS_CONTROL else "early.backup")
    recover_station(node, "alpha")
    statuses = [
        run_cli("grant", "renew", "expired.json", "--lifetime", "1h", *ADMINISTRATOR, check=False).returncode,
        run_cli("realm", "create", "project", "--credential", "new.json", check=False).returncode,
        run_cli("grant", "renew", "new.json", *ADMINISTRATOR, check=False).returncode,
    ]
    return statuses == [3, 0, 0], f"exit statuses: {statuses}"


run_case(run_scenario, "the offboarded person is not renewed, and the one who has returned writes and is renewed")
