"""After an organization leaves a realm and is invited again, its node lists the realm, and then omits it.

The node serves its old copy, and then deletes that copy in order to replay it. The control keeps the organization in
the realm.
"""

import json
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    add_person,
    build_cli_command,
    create_organization,
    create_realm,
    get_person_reference,
    measure_directory,
    post_filler,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)


def run_scenario():
    _, (member,) = create_organization("alpha"), create_organization("beta")
    add_person("colleague", "beta", [member])
    realm = create_realm("project", "alpha", "beta", *["colleague"] * IS_CONTROL)
    post_filler(realm, "alpha", 100 << 20)
    run_cli("member", "leave", realm, "-c", "beta")
    member.restart_server()
    wait_until(lambda: measure_directory(member.directory / "data/mirror") < 10 << 20, 15)
    headers = {"authorization": f"Bearer {run_json('console', '-c', 'beta')['token']}"}
    command = build_cli_command("member", "add", realm, get_person_reference("beta"), "-c", "alpha")
    inviter = start_process(command, "invitation.log")
    changes, deadline = [], time.monotonic() + 12
    while time.monotonic() < deadline or (not changes and time.monotonic() < deadline + 60):
        status, body = member.send_request("GET", "/v1/realms", headers=headers)
        if status == 200 and (realm in [view["id"] for view in json.loads(body)]) != (changes[-1:] == [True]):
            changes.append(changes[-1:] != [True])
        time.sleep(0.005)
    assert inviter.wait() == 0 and changes, Path("invitation.log").read_text()
    return changes == [True], f"changes of the realm's presence in the list: {changes}"


run_case(run_scenario, "once the list has shown the realm to its member, every later successful list has it")
