"""A new member with a disk budget never finishes joining a realm whose former station is offline.

Its mirror drops history only while it is connected to the station that the replayed state names, which is the former one.
With --control the former station stays online.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    get_doctor_line,
    get_person_reference,
    invite_person,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'
EXPECTED = "within 60 s of its invitation, the new member serves the realm's newest post"


def run_scenario():
    (former,) = create_organization("alpha")
    (station,) = create_organization("beta")
    (joiner,) = create_organization("gamma", tables=STORAGE_TABLE)
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha", "--role", "owner")
    post_filler("project", "alpha", 64 << 20)
    station.run_command("station", "accept-transfer", realm_id, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    event_id = run_json("post", "project", "after the transfer", "-c", "beta", "--retry-timeout", "60s")["event_id"]
    wait_until(
        lambda: read_body_status(realm_id, event_id, "alpha") == "available", 60, "the former station mirrors the realm"
    )
    if not IS_CONTROL:
        former.stop_server()
    time.sleep(2)
    run_cli("invite", get_person_reference("gamma"), "project", "-c", "beta")
    start_time = time.monotonic()
    has_passed = wait_until(lambda: read_body_status(realm_id, event_id, "gamma") == "available", 60)
    return has_passed, (
        f"after {time.monotonic() - start_time:.0f} s, the read gives {read_body_status(realm_id, event_id, 'gamma')}; "
        f"{get_doctor_line(joiner, 'disk')}; {get_doctor_line(joiner, 'realms')[:300]}"
    )


run_case(run_scenario, EXPECTED)
