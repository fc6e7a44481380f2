"""`person offboard ID` reports success and leaves the person's live key, if its first read fails during an outage.

The person was once offboarded with `--keep-memberships` and restored with `person rotate-key`, as cli.md describes.
The node is down for slightly longer than the retry timeout (3 s here; `--default-timeout` uses the 30 s default).
The control has no outage.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import BINARY, IS_CONTROL, Organization, create_realm, run_case, run_cli, start_process

EXPECTED = "the command fails, or the person's current key and agent are revoked"
RETRY_SECONDS = 30 if "--default-timeout" in sys.argv else 3


def run_scenario():
    organization = Organization("alpha")
    node, reference = organization.nodes[0], organization.add_person("bob")
    person_id = reference.split("@")[0]
    realm = create_realm("project", "alpha", "bob", is_accepted=False)
    run_cli("person", "offboard", "bob", "--keep-memberships", "-c", "alpha-admin")
    public_key = run_cli("key", "generate", "new.json").stdout.strip()
    run_cli(
        "person",
        "rotate-key",
        person_id,
        "--public-key",
        public_key,
        "--previous-bundle",
        "bob.json",
        "-o",
        "bundle.json",
        "-c",
        "alpha-admin",
    )
    run_cli("key", "install", "new.json", "bundle.json")
    run_cli("context", "add", "bob", "--credential", "new.json")
    run_cli("grant", "issue", "worker", "-o", "worker.json", "-c", "bob")
    run_cli("post", realm, "returned", "-c", "bob")

    if not IS_CONTROL:
        node.stop_server()
    command = [
        BINARY,
        "person",
        "offboard",
        person_id,
        "--wait",
        "--json",
        "-c",
        "alpha-admin",
        "--retry-timeout",
        f"{RETRY_SECONDS}s",
    ]
    process = start_process(command, "offboard.log", stdout=subprocess.PIPE, text=True)
    if not IS_CONTROL:
        time.sleep(RETRY_SECONDS + 0.5)
        node.start_server()
    output = process.communicate(timeout=100)[0]
    node.wait_until_ready()
    statuses = {
        "person creates a realm": run_cli("realm", "create", "after", "-c", "bob", check=False).returncode,
        "agent reads": run_cli("realm", "list", "--credential", "worker.json", check=False).returncode,
    }
    actual = f"offboard status {process.returncode}: {output.strip()[:600]}{Path('offboard.log').read_text()}; then {statuses}"
    return process.returncode != 0 or 0 not in statuses.values(), actual


run_case(run_scenario, EXPECTED)
