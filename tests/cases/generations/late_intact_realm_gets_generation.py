"""A realm that returns intact after `--skip-unreachable` gets a generation, although the log of heads proves no loss.

Promise: reads.md, "Lost history". Beta's backup precedes its takeover, and alpha holds every commit.
With `--control` alpha reports before the station signs.
"""

import json

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    transfer_realm,
    wait_until,
)


def run_scenario():
    (alpha,), (beta,) = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha")
    invite_person("beta", "project", "alpha")
    beta.run_command("station", "backup", "beta.backup")
    transfer_realm(realm, beta, "alpha")
    event_id = json.loads(retry_cli("post", realm, "at beta", "-c", "beta", "--json").stdout)["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "alpha") == "available", 30, "alpha has the post")
    if not IS_CONTROL:
        alpha.stop_server()
    restore_backup(beta, "beta.backup")
    recover_station(beta, "beta", *([] if IS_CONTROL else ["--wait", 1, "--skip-unreachable"]))
    if not IS_CONTROL:
        alpha.start_server()
    retry_cli("post", realm, "after the recovery", "-c", "beta", timeout_seconds=60)
    assert read_body_status(realm, event_id, "beta") == "available"
    generation = run_json("realm", "show", realm, "-c", "beta")["head"].get("generation")
    return generation is None, f"the generation: {generation}"


run_case(run_scenario, "the realm has no generation")
