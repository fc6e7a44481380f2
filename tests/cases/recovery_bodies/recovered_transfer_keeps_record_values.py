"""A recovery's copy drops its record values, and the lost commits then transfer the realm away.

The copy becomes the organization's mirror, which must serve current values without the new station.
With --control the budget is ample, so the copy drops nothing.
"""

import shutil

from harness import (
    IS_CONTROL,
    create_organization,
    find_files_with,
    invite_person,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

EXPECTED = "the former station serves the first record while the new station is stopped"
STORAGE_TABLE = f'[storage]\ndisk_budget = "{512 if IS_CONTROL else 64} MiB"\nmin_local_history = "2s"\n'
MARKER = "FIRST-RECORD-VALUE"


def run_scenario():
    (node,) = create_organization("alpha", tables=STORAGE_TABLE + "checkpoint_interval_seconds = 1\n")
    (member,) = create_organization("beta")
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    for index, value in enumerate([MARKER] + ["v" * 1_000_000] * 30):
        run_cli("record", "put", realm, f"key{index}", "--file", "-", "-c", "alpha", input=value)
    node.run_command("station", "backup", "alpha.backup")
    member.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    event_id = run_json("post", realm, "at beta", "-c", "beta", "--retry-timeout", "60s")["event_id"]

    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "alpha.backup")
    node.start_server()
    recover_station(node, "alpha", "--wait", 120)
    wait_until(lambda: find_files_with(node.directory / "data/mirror", MARKER), 90)
    wait_until(lambda: read_body_status(realm, event_id, "alpha") == "available", 90)
    member.stop_server()
    result = run_cli("record", "get", realm, "key0", "-c", "alpha", check=False)
    return MARKER in result.stdout, f"record get printed {result.stdout + result.stderr!r}"


run_case(run_scenario, EXPECTED)
