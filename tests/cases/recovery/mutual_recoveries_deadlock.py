"""Two stations that have exchanged realms since their backups wait for each other's recovery.

Each realm is idle since its transfer, and has a message that `message_retention` has expired.
`--control` posts once after each transfer. `--skip` recovers with `--skip-unreachable`.
"""

import signal
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, summarize_result, wait_until

EXPECTED = "with all nodes running, both recoveries end within 45 s and both realms take a post"


def is_gone(realm, event_id, context):
    return run_json("events", realm, "--id", event_id, "-c", context)["event"]["body_status"] == "gone"


def is_recovering(organization):
    return bool(organization.nodes[0].get_operator_json("/station/status")["recovery"])


def create_expired_realm(former, members):
    realm = create_realm(former.name, former.name, *(member.name for member in members), is_accepted=False)
    run_cli("circle", "create", f"{realm}/private", "-c", former.name)
    event_id = run_json("post", f"{realm}/private", "expires", "-c", former.name)["event_id"]
    assert wait_until(lambda: is_gone(realm, event_id, former.name), 100)
    return realm


def transfer_realm(realm, former, target):
    target.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", former.name)
    assert wait_until(lambda: "has taken over a realm" in Path(f"{target.name}0.log").read_text(), 30)
    if IS_CONTROL:
        run_cli("post", realm, "after the transfer", "-c", former.name)


def run_scenario():
    organizations = alpha, beta = Organization("alpha"), Organization("beta")
    for organization in organizations:
        organization.stop_servers()
        with open(organization.nodes[0].directory / "node.toml", "a") as config_file:
            config_file.write('[storage]\nmessage_retention = "3s"\ncheckpoint_interval_seconds = 1\n')
        organization.start_servers()
    gamma = Organization("gamma")
    realms = create_expired_realm(alpha, [beta, gamma]), create_expired_realm(beta, [alpha, gamma])
    for organization in organizations:
        organization.nodes[0].run_command("station", "backup", f"{organization.name}.backup")
    transfer_realm(realms[0], alpha, beta)
    transfer_realm(realms[1], beta, alpha)
    time.sleep(2)
    for organization in organizations:
        organization.stop_servers(signal.SIGKILL)
    for organization in organizations:
        organization.restore_backup(f"{organization.name}.backup")
    for organization in organizations:
        organization.recover_station(
            "--wait", 3, *(["--skip-unreachable"] if "--skip" in sys.argv else []), check=False
        )
    has_recovered = wait_until(lambda: not any(map(is_recovering, organizations)), 45)
    posts = [run_cli("post", realm, "x", "-c", "alpha", "--retry-timeout", "5s", check=False) for realm in realms]
    return has_recovered and not any(post.returncode for post in posts), (
        f"both recoveries have ended: {has_recovered}; posts: {list(map(summarize_result, posts))}"
    )


run_case(run_scenario, EXPECTED)
