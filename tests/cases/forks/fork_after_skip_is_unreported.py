"""A fork after `recover --skip-unreachable` is never reported: both sides serve their own history as current.

docs/station-operations.md says that a member that joined after the backup "may end up `diverged`". It does not. The station
counts its report as complete, the member stays `ok` in `doctor`, and its stream has no `stale_reason`.
`--control` takes the backup after the join.
"""

import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    create_realm,
    invite_person,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    start_process,
    wait_until,
)


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta")
    realm = create_realm("project", "alpha")
    run_cli("record", "put", realm, "owner", "nobody", "--expect", "absent", "-c", "alpha")
    if not IS_CONTROL:
        station.run_command("station", "backup", "alpha.backup")
    invite_person("beta", "project", "alpha")
    if IS_CONTROL:
        station.run_command("station", "backup", "alpha.backup")
    run_cli("record", "put", realm, "owner", "beta", "--expect", "any", "-c", "beta")
    read_value = lambda context: (
        run_cli("record", "get", realm, "owner", "-c", context, "--retry-timeout", "3s", check=False).stdout
    )
    wait_until(lambda: read_value("beta") == "beta", 30, "the member serves its put")

    member.stop_server()
    restore_backup(station, "alpha.backup")
    recover_station(station, "alpha", "--wait", 3, "--skip-unreachable", check=False)
    for _ in range(2):
        run_cli(
            "record",
            "put",
            realm,
            "owner",
            "alpha",
            "--expect",
            "any",
            "-c",
            "alpha",
            "--retry-timeout",
            "3s",
            check=False,
        )
    member.start_server()
    member.wait_until_ready()
    list_heads = lambda: [
        (head["commit_number"], head["state_digest"][:8])
        for head in (node.get_operator_json(f"/realms/{realm}/head") for node in (station, member))
    ]
    list_doctor_statuses = lambda: [node.run_command("doctor", check=False).returncode for node in (station, member)]
    is_unreported = lambda: len(set(list_heads())) == 2 and list_doctor_statuses() == [0, 0]
    time.sleep(20)
    wait_until(lambda: not is_unreported(), 40, interval_seconds=2)
    start_process([BINARY, "tail", realm, "-c", "beta"], "tail.log")
    time.sleep(12)
    return not is_unreported(), (
        f"heads {list_heads()}; doctor exits with {list_doctor_statuses()}; the record is {read_value('alpha')!r} at alpha and "
        f"{read_value('beta')!r} at beta; warnings of beta's stream: {Path('tail.log').read_text()!r}"
    )


run_case(
    run_scenario, "within 60 s of beta's return, the heads are equal, or `doctor` fails at the station or at the member"
)
