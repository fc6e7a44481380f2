"""An offboarding releases the task that the person's agent has claimed, although another person has put it."""

from harness import add_context, add_person, create_organization, create_realm, run_case, run_cli, run_json


def run_scenario():
    nodes = create_organization("alpha")
    add_person("bob", "alpha", nodes)
    realm = create_realm("project", "alpha", "bob")
    run_cli("grant", "issue", "worker", "--realm", realm, "-o", "worker.json", "-c", "bob")
    add_context("worker", nodes)
    run_cli("record", "put", realm, "job", "todo", "-c", "alpha")
    run_cli("task", "claim-next", realm, "--hold", "1h", "-c", "worker")
    run_cli("person", "offboard", "bob", "--credential", "alpha-admin.json", "--endpoint", nodes[0].url, check=False)
    result = run_cli("task", "claim-next", realm, "-c", "alpha", check=False)
    return result.returncode == 0, result.stderr + str(run_json("record", "get", realm, "job", "-c", "alpha"))


run_case(run_scenario, "another worker claims the task at once")
