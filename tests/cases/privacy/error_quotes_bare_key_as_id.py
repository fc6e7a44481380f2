"""An error must not quote a credential's secret key that was passed as the id of a realm, an event or a grant.

Promise: cli.md, "Output and exit status". The control passes a random id.
"""

import json
import secrets
from pathlib import Path

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli


def run_scenario():
    create_organization("alpha")
    realm = create_realm("project", "alpha")
    secret_key = json.loads(Path("alpha.json").read_text())["secret_key"]
    argument = secrets.token_hex(32) if IS_CONTROL else secret_key
    commands = [["realm", "show"], ["events", realm, "--id"], ["grant", "revoke"]]
    results = [run_cli(*command, argument, "-c", "alpha", check=False) for command in commands]
    leaks = [result.stderr.replace(secret_key, "SECRET_KEY") for result in results if secret_key in result.stderr]
    return not leaks, f"errors with the key: {leaks}"


run_case(run_scenario, "no error has the key")
