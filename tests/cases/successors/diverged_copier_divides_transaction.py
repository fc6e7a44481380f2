"""A successor has all of a transaction or none, also if one copier's node has another history than the named commit.

Promise: TXN-1. Only gamma has a transaction in two circles when the station reopens the realm without it, and is then
lost. Beta copies the root circle, and gamma the other one. In the control nobody commits that transaction.
"""

from harness import IS_CONTROL, retry_cli, run_case, run_cli, run_json, wait_for_head
from harness.scenarios.lost_station import Project, commit_operations, read_values


def run_scenario():
    project = Project()
    alpha, beta, gamma = project.alpha, project.beta, project.gamma
    project.set_role("project", gamma, "admin")
    run_cli("circle", "create", "project/bids", "-c", "gamma")
    bids = run_json("circle", "list", "project", "-c", "gamma")["circles"][-1]["id"]

    def put_values(value):
        put = {"action": "record.put", "key": "key", "value": value, "expect": "any"}
        commit_operations(project.realm, [put, put | {"circle": bids}], "gamma")

    put_values("before")
    project.wait_for_members()
    commit_count = alpha.nodes[0].get_operator_json(f"/realms/{project.realm}/head")["commit_number"] + 1
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    beta.stop_servers()
    if not IS_CONTROL:
        put_values("after")
    project.wait_for_members(gamma)
    gamma.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 2, "--skip-unreachable", "--reopen", f"{project.realm}@{commit_count}")
    retry_cli("post", project.realm, "after the recovery", "-c", "alpha")
    beta.start_servers()
    beta.nodes[0].wait_until_ready(60)
    project.wait_for_members(beta)
    alpha.stop_servers()
    gamma.start_servers()
    gamma.nodes[0].wait_until_ready(60)
    successor = project.continue_realm("--allow-differences")
    run_cli("realm", "continue", successor, "--allow-differences", "-c", "gamma", check=False)
    wait_for_head(successor, beta.nodes[0], *gamma.nodes)
    circles = run_json("circle", "list", successor, "-c", "gamma")["circles"]
    values = [read_values(f"{successor}/{circle['id']}", "gamma").get("key") for circle in circles]
    return len(set(values)) == 1, f"the successor's circles have the values {values}"


run_case(run_scenario, "all copied circles have the value of one transaction")
