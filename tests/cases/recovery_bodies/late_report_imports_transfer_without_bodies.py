"""A late report in an unfinished recovery completes an unrelated transfer without its bodies.

beta recovers with `--skip-unreachable` while delta, which is in no realm, is down. Later alpha transfers a realm to
beta, and stops at once. Beta has no member in alpha's private circle. delta returns meanwhile.
The control starts delta before the transfer.
"""

import json
import shutil
import time

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    is_commit_before_copy,
    retry_cli,
    run_case,
    run_cli,
    wait_until,
)

EXPECTED = "the new station has every body, and all 5 messages of the private circle stay readable"


def count_private_messages(realm):
    page = retry_cli("events", realm, "-c", "alpha").stdout
    return page.count("private message"), page.count("gone")


def run_scenario():
    alpha, beta, gamma, delta = map(Organization, ["alpha", "beta", "gamma", "delta"])
    realm = create_realm("project", "alpha", "beta", "gamma", is_accepted=False)
    run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    for index in range(5):
        run_cli("post", f"{realm}/private", f"private message {index}", "-c", "alpha")

    beta.nodes[0].run_command("station", "backup", "beta.backup")
    delta.stop_servers()
    beta.restore_backup("beta.backup")
    beta.recover_station("--wait", 3, "--skip-unreachable")
    retry_cli("post", realm, "beta works again", "-c", "beta")
    if IS_CONTROL:
        delta.start_servers()
        wait_until(lambda: not beta.nodes[0].get_operator_json("/station/status")["recovery"], 20)

    beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    time.sleep(0.5)
    if is_commit_before_copy():
        # Stopping beta holds open the interval in which it fetches the bodies, which grows with the realm's size.
        beta.stop_servers()
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    beta.stop_servers()
    time.sleep(1)
    alpha.stop_servers()
    beta.start_servers()
    time.sleep(6)
    if not IS_CONTROL:
        delta.start_servers()
    early_post = run_cli("post", realm, "while alpha is down", "-c", "gamma", "--retry-timeout", "12s", check=False)
    alpha.start_servers()
    retry_cli("post", realm, "after alpha is back", "-c", "alpha")
    time.sleep(3)
    export = json.loads(
        beta.nodes[0].run_command("audit", "export", "--realm", realm, "--bodies", "-o", "beta.audit", "--json").stdout
    )
    # configuration.md: `data/mirror/` holds "other organizations' realms, which can be fetched again".
    alpha.stop_servers()
    shutil.rmtree(alpha.nodes[0].directory / "data/mirror")
    alpha.start_servers()
    readable_count, gone_count = count_private_messages(realm)
    actual = (
        f"a post while alpha was down: status {early_post.returncode}; the new station lacks "
        f"{export['omitted_body_count']} bodies; after its mirror is fetched again, alpha reads {readable_count} of 5 "
        f"private messages, and {gone_count} are gone"
    )
    return readable_count == 5 and export["omitted_body_count"] == 0, actual


run_case(run_scenario, EXPECTED)
