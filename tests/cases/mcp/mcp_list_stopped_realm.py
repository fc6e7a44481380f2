"""One realm that the operator's mirror policy denies makes the MCP tool `list` fail for all realms of the agent."""

import json

from harness import IS_CONTROL, McpServer, create_organization, create_shared_realm, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    denied_realm_id = create_shared_realm("denied")
    create_shared_realm("allowed")
    run_cli("grant", "issue", "worker", "-o", "worker.json", "-c", "beta")
    beta.process.terminate()
    beta.process.wait()
    if not IS_CONTROL:
        with open(beta.directory / "node.toml", "a") as configuration:
            print(f'\n[federation.mirror_policy]\ndenied_realms = ["{denied_realm_id}"]', file=configuration)
    beta.start_server()
    beta.wait_until_ready(60)
    run_cli("post", "allowed", "hello", "-c", "beta", "--credential", "worker.json")
    result = McpServer("-c", "beta", "--credential", "worker.json").call_tool("list")
    return any(item["circle"] == "allowed" for item in result.get("circles", [])), json.dumps(result)[:250]


run_case(run_scenario, "a list that includes the realm `allowed`")
