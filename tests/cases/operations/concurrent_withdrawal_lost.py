"""A `consortium admit` that overlaps a `consortium withdraw` undoes it in the directory file. Both exit with status 0.

Each command reads the file, then decrypts the key, which includes the passphrase prompt, and then replaces the file.
The control runs the commands one after the other.
"""

import json
from pathlib import Path

from harness import BINARY, IS_CONTROL, Node, Organization, run_case, run_cli, start_process

EXPECTED = "every admission and withdrawal that exited with status 0 is in force after `consortium update`"


def run_commands(commands):
    """Return the exit status of each command."""
    started = []
    for arguments in commands:
        started.append(start_process([BINARY, *arguments], "consortium.log"))
        if IS_CONTROL:
            started[-1].wait()
    return [process.wait() for process in started]


def run_scenario():
    alpha = Organization("alpha")
    consortium_key = json.loads(Path("consortium.json").read_text())["consortium_key"]
    admissions = {}
    for name in ("old0", "old1", "new0", "new1"):
        run_cli(
            "init",
            "--consortium-key",
            consortium_key,
            "--key-directory",
            f"{name}-keys",
            *Node(name).list_setup_options(),
        )
        admissions[name] = ["consortium", "admit", f"{name}-keys/membership-request.json", "--name", name]
    for name in ("old0", "old1"):
        run_cli(*admissions[name])
    alpha.nodes[0].run_command("consortium", "update", "consortium.json")

    commands = {
        "old0": ["consortium", "withdraw", "old0"],
        "old1": ["consortium", "withdraw", "old1"],
        "new0": admissions["new0"],
        "new1": admissions["new1"],
    }
    statuses = dict(zip(commands, run_commands(commands.values())))
    members = json.loads(alpha.nodes[0].run_command("consortium", "update", "consortium.json", "--json").stdout)
    names = sorted(member["name"] for member in members if member["name"])
    lost = [
        " ".join(commands[name][1:2] + [name])
        for name, status in statuses.items()
        if status == 0 and (name in names) != name.startswith("new")
    ]
    return not lost, f"exit statuses {statuses}; the node's members are {names}; lost updates: {lost}"


run_case(run_scenario, EXPECTED)
