"""`station recover --skip-archive` never ends if a realm has once left the station and returned.

archive.md: the option goes on without what cannot be read. The recovery reads the archived commits of a
returned realm in order to find missing bodies, and counts the failure against the member, which then never reports.
By default one `*.messages` object is missing. With --lost-archive the whole archive is.
With --control the realm is never transferred, and the same object is missing.
"""

import glob
import os
import shutil
import sys
import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    invite_person,
    recover_station,
    run_case,
    run_cli,
    run_json,
    run_recovery,
    wait_until,
)

MARKER = "ARCHIVED-MESSAGE-MARKER"
EXPECTED = "station recover --skip-archive succeeds, and both realms take commits"


def transfer_realm(realm, node):
    path = f"acceptance-{node.directory}.json"
    node.run_command("station", "accept-transfer", realm, "--output", path)
    run_cli("realm", "transfer", path, "-c", "alpha")
    run_cli("post", realm, f"at {node.directory}", "-c", "alpha")
    # The former station releases the realm.
    time.sleep(3)


def run_scenario():
    tables = '[storage]\nmin_local_history = "2s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    (member_node,) = create_organization("beta")
    realms = {name: run_json("realm", "create", name, "-c", "alpha")["realm"] for name in ("returned", "other")}
    for name in realms:
        invite_person("beta", name, "alpha")
    run_cli("post", "returned", MARKER, "-c", "alpha")
    if not IS_CONTROL:
        transfer_realm(realms["returned"], member_node)
        transfer_realm(realms["returned"], node)
    time.sleep(4)
    paths = wait_until(lambda: find_files_with("archive", MARKER), 20, "the message is archived")
    node.run_command("station", "backup", "station.backup")

    node.kill_server()
    shutil.rmtree(node.directory / "data")
    if "--lost-archive" in sys.argv:
        shutil.rmtree("archive")
        os.mkdir("archive")
    else:
        paths[0].unlink()
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    result = recover_station(node, "alpha", "--skip-archive", "--wait", 15, check=False)
    if result.returncode:
        (key_path,) = glob.glob("key-*.json")
        options = ["--skip-archive", "--skip-unreachable", "--reopen-all", "--wait", 5]
        run_recovery(node, key_path, *options, check=False)
    statuses = {
        name: run_cli("post", realm, "recovered", "-c", "alpha", "--retry-timeout", "10s", check=False).returncode
        for name, realm in realms.items()
    }
    return (
        result.returncode == 0 and not any(statuses.values()),
        f"station recover exited with status {result.returncode} ({result.stderr.strip()}); "
        f"after all overrides, the exit statuses of posts are {statuses}",
    )


run_case(run_scenario, EXPECTED)
