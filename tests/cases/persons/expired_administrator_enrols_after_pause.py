"""An administrator whose grant has expired must not enrol or revoke a person after the machine was paused.

Promise: AUTH-4, and replication.md: "Grants and tokens are judged by the clocks". The grant lasts one hour. The machine
is paused for two days while its node runs, and the clocks of the node and of all commands are right afterwards.
Needs libfaketime. `--control` stops the node and reboots.
"""

from harness import Organization, enable_faketime, run_cli, run_comparison_case, run_json
from harness.scenarios.paused_machine import pause_running_node


def run_scenario():
    alpha = Organization("alpha", prepare_node=enable_faketime)
    options = "--root-key", alpha.root_key_path, "--lifetime", "1h", "-o", "temporary.json"
    run_cli("grant", "issue", "temporary", *options)
    grant_id = run_json("whoami", "-c", "alpha")["grant_id"]
    pause_running_node(alpha.nodes[0])
    commands = {
        "enrolment": ["grant", "issue", "guest", "-o", "guest.json", "--credential", "temporary.json"],
        "the guest's realm": ["realm", "create", "project", "--credential", "guest.json"],
        "revocation": ["grant", "revoke", grant_id, "--credential", "temporary.json"],
        "the person's realm": ["realm", "create", "own", "-c", "alpha"],
    }
    results = {name: run_cli(*command, check=False) for name, command in commands.items()}
    print({name: result.stderr for name, result in results.items()})
    return ["the person's realm"], [name for name, result in results.items() if result.returncode == 0]


run_comparison_case(run_scenario)
