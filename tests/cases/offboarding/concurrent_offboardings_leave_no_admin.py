"""Two overlapping offboardings both succeed and leave a circle that nobody can ever manage again.

Promise: AUTH-15; cli.md: the only admin of a circle with other members stays, and the command names the circle. Each
command sees the other person, whose keys are already revoked, as a remaining admin. The control runs one after the other.
"""

import json
import subprocess

from harness import BINARY, IS_CONTROL, create_organization, run_case, run_cli, run_json, start_process

EXPECTED = "every circle with members keeps an admin"
REALM_COUNT = 3
TRIAL_COUNT = 10
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_trial(trial):
    owner, admin = f"owner-{trial}", f"admin-{trial}"
    for name in (owner, admin):
        run_cli("grant", "issue", name, "-o", f"{name}.json", *ADMINISTRATOR)
    paths = []
    for index in range(REALM_COUNT):
        realm_id = run_json("realm", "create", f"project-{trial}-{index}")["realm"]
        paths.append(f"{realm_id}/team")
        run_cli("invite", owner, realm_id, "--role", "admin")
        run_cli("circle", "create", paths[-1], "--credential", f"{owner}.json")
        run_cli("invite", admin, paths[-1], "--role", "admin", "--credential", f"{owner}.json")
        run_cli("invite", "person", paths[-1], "--credential", f"{owner}.json")
    commands = []
    for name in (owner, admin):
        command = [BINARY, "--json", "person", "offboard", name, *ADMINISTRATOR]
        commands.append(start_process(command, f"{name}.log", stdout=subprocess.PIPE))
        if IS_CONTROL:
            commands[-1].wait(60)
    reports = [json.loads(command.communicate(timeout=60)[0])["has_left_all_realms"] for command in commands]
    roles = [[view["role"] for view in run_json("member", "list", path)["members"]] for path in paths]
    unmanaged_count = roles.count(["writer"])
    return (
        unmanaged_count == 0,
        f"has_left_all_realms: {reports}; {unmanaged_count} of {REALM_COUNT} circles have no admin",
    )


def run_scenario():
    create_organization("alpha", worker_threads=None)
    for trial in range(TRIAL_COUNT):
        has_passed, description = run_trial(trial)
        if not has_passed:
            break
    return has_passed, f"trial {trial}: {description}"


run_case(run_scenario, EXPECTED)
