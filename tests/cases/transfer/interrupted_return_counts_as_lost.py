"""A leader that finds a partial import of a returning realm, and no mirror of it, declares a lost history.

Alpha transfers a realm of 40 MiB to beta, and gets it back. A budget of 80 MiB stalls the import within alpha's first
tenure. Alpha restarts with room and without its mirror, and leads before beta starts. `--control` keeps the mirror.
"""

import json
import shutil

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    invite_person,
    is_commit_before_copy,
    post_filler,
    retry_cli,
    run_case,
    run_cli,
    start_transfer,
    transfer_realm,
    wait_until,
)

TABLE = "[storage]\ncheckpoint_interval_seconds = 1\n"


def count_governed_events(node, realm):
    copies = node.get_disk_usage()["realms"]
    return sum(copy["event_count"] for copy in copies if copy["is_governed"] and copy["realm"] == realm)


def run_scenario():
    (station,) = create_organization("alpha", tables=TABLE)
    (member,) = create_organization("beta")
    realm, other_realm = create_realm("project", "alpha"), create_realm("other", "alpha")
    invite_person("beta", "project", "alpha", "--role", "owner")
    post_filler(realm, "alpha", 40 << 20)
    tenure_event_count = count_governed_events(station, realm)
    transfer_realm(realm, member, "alpha")
    retry_cli("post", realm, "at beta", "-c", "alpha", timeout_seconds=120)
    wait_until(lambda: count_governed_events(station, realm) == 0, 120, "alpha releases the realm")
    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", station.directory)
    station.restart_server(TABLE + 'disk_budget = "80 MiB"\n')
    transfer = start_transfer("acceptance.json", "beta")
    wait_until(lambda: count_governed_events(station, realm), 120, "the import begins")
    assert count_governed_events(station, realm) < tenure_event_count

    transfer.kill()
    station.kill_server()
    member.kill_server()
    if not IS_CONTROL:
        shutil.rmtree(station.directory / "data/mirror")
    station.restart_server("")
    retry_cli("post", other_realm, "alpha leads", "-c", "alpha")
    member.start_server()
    if not is_commit_before_copy():
        retry_cli("realm", "transfer", "acceptance.json", "-c", "beta", timeout_seconds=120)
    if not wait_until(lambda: run_cli("post", realm, "at alpha", "-c", "beta", check=False).returncode == 0, 120):
        return False, f"no commit within 120 s; {get_doctor_line(station, 'realms')}"
    head = json.loads(retry_cli("realm", "show", realm, "-c", "alpha", "--json").stdout)["head"]
    return not head.get("generation"), f"generation {head.get('generation')}"


run_case(run_scenario, "the realm takes commits, and has no generation")
