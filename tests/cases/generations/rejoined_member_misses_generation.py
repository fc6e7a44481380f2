"""A rejoining organization never learns a realm's generation, so a cursor of the lost history skips events there.

beta mirrors alpha's first tenure, governs the realm, leaves it and passes it to gamma, which returns it to alpha. alpha
loses commits, recovers and invites beta again. beta's node remembers that it knows the generation through a tenure of
alpha, and does not ask about the second one. The control restarts beta's node before the invitation.
"""

import json
import time

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, run_json, wait_until

EXPECTED = "a cursor of the lost history gets invalid_cursor at beta, as at alpha"


def transfer_realm(realm, target):
    path = f"{target.name}-acceptance.json"
    retry_cli("post", realm, "before a transfer", "-c", target.name)
    time.sleep(0.5)
    retry_cli("station", "accept-transfer", realm, "--output", path, "--config", target.nodes[0].directory)
    run_cli("realm", "transfer", path, "-c", "alpha")
    retry_cli("post", realm, f"at {target.name}", "-c", "alpha")


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    realm = create_realm("project", "alpha", "beta", "gamma", is_accepted=False)
    run_cli("events", realm, "-c", "beta")
    transfer_realm(realm, beta)
    run_cli("member", "leave", realm, "-c", "beta")
    transfer_realm(realm, gamma)
    transfer_realm(realm, alpha)
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    gamma.stop_servers()
    lost_cursor = [run_json("post", realm, f"lost {index}", "-c", "alpha") for index in range(3)][-1]["cursor"]
    alpha.restore_backup("alpha.backup")
    gamma.start_servers()
    alpha.recover_station()
    if IS_CONTROL:
        beta.stop_servers()
        beta.start_servers()
    for index in range(4):
        retry_cli("post", realm, f"new {index}", "-c", "alpha")
    run_cli("invite", beta.person_reference, realm, "-c", "alpha")
    retry_cli("events", realm, "-c", "beta")

    def read_after_cursor(context):
        result = run_cli("events", realm, "--after", lost_cursor, "--json", "-c", context, check=False)
        if result.returncode:
            return json.loads(result.stderr)["error"]["code"]
        return [event["content"]["text"] for event in json.loads(result.stdout)["events"] if event["content"]]

    assert read_after_cursor("alpha") == "invalid_cursor"
    has_passed = wait_until(lambda: read_after_cursor("beta") == "invalid_cursor", 5)
    return has_passed, f"after the lost cursor {lost_cursor}, beta answers {read_after_cursor('beta')}"


run_case(run_scenario, EXPECTED)
