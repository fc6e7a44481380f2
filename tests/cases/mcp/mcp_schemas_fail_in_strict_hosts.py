"""A draft-07 validator in strict mode refuses a schema with `$schema` of 2020-12, or a format such as `uint64`.

The control looks for no keyword.
"""

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli

REFUSED_KEYWORDS = [] if IS_CONTROL else ["$schema", "format"]


def list_refused_keywords(value):
    if isinstance(value, list):
        return [keyword for item in value for keyword in list_refused_keywords(item)]
    if not isinstance(value, dict):
        return []
    found = [f"{name}: {value[name]}" for name in REFUSED_KEYWORDS if isinstance(value.get(name), str)]
    return found + list_refused_keywords(list(value.values()))


def run_scenario():
    create_organization("alpha")
    run_cli("grant", "issue", "worker", "-o", "worker.json", "-c", "alpha")
    tools = McpServer("-c", "alpha", "--credential", "worker.json").send_request("tools/list", {})["tools"]
    keywords = list_refused_keywords(tools)
    has_properties = bool(tools) and all(tool["inputSchema"]["properties"] for tool in tools)
    return has_properties and not keywords, f"{has_properties=}, refused keywords: {keywords}"


run_case(run_scenario, "no tool's schema has `$schema` or a format, at any depth")
