"""A transfer that commits while the new station's recovery waits for a third organization loses private bodies.

OPS-9: a transfer moves the log and all bodies. beta accepts a realm of alpha, and later runs a plain `station recover`,
which waits for gamma after alpha has reported. The owner then transfers the realm, alpha restarts before beta has
fetched the bodies, and gamma returns meanwhile.
The control starts gamma before the transfer, and alpha restarts all the same.
"""

import json
import shutil
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, wait_until

EXPECTED = "the new station has every body, and all 5 messages of the private circle stay readable"


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    Path("lines.txt").write_text(("x" * 500_000 + "\n") * 200)
    run_cli("post", f"{realm}/private", "--lines", "--file", "lines.txt", "-c", "alpha")
    for index in range(5):
        run_cli("post", f"{realm}/private", f"private message {index}", "-c", "alpha")
    beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    beta.nodes[0].run_command("station", "backup", "beta.backup")

    gamma.stop_servers()
    beta.restore_backup("beta.backup")
    recovery = beta.recover_station("--wait", 8, check=False)
    assert "have reported: gamma;" in recovery.stderr, recovery.stderr
    has_recovered = lambda: not beta.nodes[0].get_operator_json("/station/status")["recovery"]
    if IS_CONTROL:
        gamma.start_servers()
        assert wait_until(has_recovered, 40)
    transfer = run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", check=IS_CONTROL)
    # alpha restarts before beta has fetched the 100 MB of bodies.
    time.sleep(0.1)
    alpha.stop_servers(signal.SIGKILL)
    if not IS_CONTROL:
        gamma.start_servers()
    wait_until(has_recovered, 15)
    alpha.start_servers()
    assert wait_until(has_recovered, 40)
    if transfer.returncode != 0:
        # A refusal during the recovery is correct.
        run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    retry_cli("post", realm, "at the new station", "-c", "alpha")
    time.sleep(3)
    export = beta.nodes[0].run_command("audit", "export", "--realm", realm, "--bodies", "-o", "beta.audit", "--json")
    omitted_count = json.loads(export.stdout)["omitted_body_count"]
    # configuration.md: `data/mirror/` holds "other organizations' realms, which can be fetched again".
    alpha.stop_servers()
    shutil.rmtree(alpha.nodes[0].directory / "data/mirror")
    alpha.start_servers()
    page = retry_cli("events", realm, "--newest", "--limit", 7, "-c", "alpha").stdout
    return page.count("private message") == 5 and omitted_count == 0, (
        f"transfer: status {transfer.returncode}; the new station lacks {omitted_count} bodies; after its mirror is "
        f"fetched again, alpha reads {page.count('private message')} of 5 messages, and {page.count('gone')} are gone"
    )


run_case(run_scenario, EXPECTED)
