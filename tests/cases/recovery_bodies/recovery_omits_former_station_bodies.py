"""A recovery loses a body that only a former station without members holds, if that station reports first.

A realm moves from `former` to gamma and then to alpha, the only member of its private circle. `former` is down from
the first transfer on, so it still has its copy when alpha is restored. Its log shows no tenure of alpha, so its report
replicates nothing, and the body reaches only alpha's mirror. That mirror is deleted, as if another node became the
leader, and `former` is down while gamma returns the commits. `--control` keeps the mirror.
"""

import json
import shutil
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    find_files_with,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    transfer_realm,
    wait_until,
)

MARKER = "THE-PRIVATE-POST"


def count_unreported_organizations(node):
    recovery = node.get_operator_json("/station/status")["recovery"]
    return len(recovery["unreported_organizations"]) if recovery else 0


def run_scenario():
    (former,), (alpha,), (gamma,) = map(create_organization, ["former", "alpha", "gamma"])
    creation = retry_cli("realm", "create", "project", "--station", "former", "-c", "alpha", "--json")
    realm = json.loads(creation.stdout)["realm"]
    invite_person("gamma", realm, "alpha")
    run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    alpha.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", f"{realm}/private", MARKER, "-c", "alpha")["event_id"]
    transfer_realm(realm, gamma, "alpha")
    wait_until(lambda: "has taken over a realm" in Path("gamma0.log").read_text(), 60, "gamma takes the realm over")
    former.stop_server()
    retry_cli("post", realm, "at gamma", "-c", "alpha")
    transfer_realm(realm, alpha, "alpha")
    retry_cli("post", realm, "at alpha", "-c", "alpha")
    wait_until(lambda: not any(it["is_governed"] for it in gamma.get_disk_usage()["realms"]), 60, "gamma's release")

    # A refilled mirror has only the bodies of gamma's own circles.
    gamma.stop_server()
    shutil.rmtree(gamma.directory / "data/mirror")
    gamma.restart_server()
    last_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, last_id, "gamma") == "available", 60, "gamma refills its mirror")
    gamma.stop_server()
    restore_backup(alpha, "alpha.backup")
    recover_station(alpha, "alpha", "--wait", 1, check=False)
    former.start_server()
    wait_until(lambda: count_unreported_organizations(alpha) == 1, 60, "the former station's report")
    wait_until(lambda: find_files_with(alpha.directory / "data", MARKER), 60, "alpha receives the body")
    former.stop_server()
    alpha.stop_server()
    if not IS_CONTROL:
        shutil.rmtree(alpha.directory / "data/mirror")
    alpha.start_server()
    gamma.start_server()
    wait_until(lambda: "has recovered from all its peers" in Path("alpha0.log").read_text(), 60)
    assert find_files_with(former.directory / "data/governed", MARKER), "the former station has deleted its copy"
    former.start_server()
    retry_cli("post", realm, "after the recovery", "-c", "alpha", timeout_seconds=60)
    wait_until(lambda: read_body_status(realm, event_id, "alpha") == "available", 15)
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "available", f"{body_status=}; the former station held the body when it reported"


run_case(run_scenario, "the private post is available after the recovery")
