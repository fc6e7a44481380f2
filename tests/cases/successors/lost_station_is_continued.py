"""An owner continues a realm without its station, and a member accepts the successor and moves its agents.

docs/successors.md: the successor has the name, circles, members and records, each with its verified origin.
"""

from pathlib import Path

from harness import run_cli, run_comparison_case, run_json, run_python_client, run_typescript_client, wait_for_head
from harness.scenarios.lost_station import Project, read_error_code, read_origin, read_roles, read_values

PYTHON_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "gamma.json") as client:
        record = await (await client.open_circle("project/orders")).get_record("order")
        print(record.origin["author"]["organization_name"])

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]]), "gamma.json");
console.log((await (await client.openCircle("project/orders")).getRecord("order")).origin.author.organization_name);
process.exit(0);
"""


def run_scenario():
    project = Project()
    realm, url = project.realm, project.gamma.nodes[0].url
    run_cli("circle", "create", "project/orders", "-c", "alpha")
    run_cli("invite", project.beta.person_reference, "project/orders", "--role", "owner", "-c", "alpha")
    run_cli("invite", project.gamma.person_reference, "project/orders", "-c", "alpha")
    put_id = run_json("record", "put", "project/orders", "order", "1,000 EUR", "-c", "alpha")["event_id"]
    run_cli("record", "put", "project", "plan", "draft", "-c", "gamma")
    project.wait_for_members()
    run_cli("key", "generate", "remote.json")
    public_key = run_json("key", "show", "remote.json")["public_key"]
    scope = ("--circle", "project/orders", "-c", "gamma")
    run_cli("grant", "issue", "local", "--output", "local.json", *scope)
    run_cli("grant", "issue", "remote", "--output", "remote.bundle", "--public-key", public_key, *scope)
    run_cli("key", "install", "remote.json", "remote.bundle")
    project.stop_station()

    successor = project.continue_realm()
    actual = {"name before the acceptance": run_json("realm", "show", "project", "-c", "gamma")["id"]}
    run_cli("realm", "accept", "project", "-c", "gamma")
    as_agent = lambda name: ("--credential", f"{name}.json", "-c", "gamma")
    actual |= {
        "name": [run_json("realm", "show", "project", "-c", context)["id"] for context in ("beta", "gamma")],
        "values": [read_values(circle, "gamma") for circle in ("project", "project/orders")],
        "roles": [read_roles(circle, "gamma") for circle in ("project", "project/orders")],
        "origins": [read_origin("project/orders", "order", "gamma"), read_origin("project", "plan", "gamma")],
        "cited event": run_json("record", "list", "project/orders", "-c", "gamma")["records"][0]["origin"]["event_id"],
        "SDKs": [run_python_client(PYTHON_SOURCE, url), run_typescript_client(TYPESCRIPT_SOURCE, url)],
        "old realm": [read_error_code("post", realm, "late", "-c", context) for context in ("beta", "gamma")],
        "old history": read_values(f"{realm}/orders", "gamma"),
        "unmoved agent": read_error_code("post", "project/orders", "late", *as_agent("local")),
    }
    moved = run_json("grant", "move", "project", "local.json", "--output-directory", "bundles", "-c", "gamma")
    run_cli("key", "install", "remote.json", *Path("bundles").iterdir())
    actual["moved"] = sorted(grant["name"] for grant in moved["grants"])
    actual["moved agents"] = [
        [read_error_code("post", circle, "hello", *as_agent(name)) for circle in ("project/orders", "project")]
        for name in ("local", "remote")
    ]
    run_cli("record", "put", "project", "plan", "final", "--expect", "any", "-c", "gamma")
    actual["new version"] = read_origin("project", "plan", "beta")

    # A successor of the successor still names the first author.
    project.set_role("project", project.gamma, "owner", "beta")
    run_cli("realm", "close", "project", "-c", "beta")
    wait_for_head(successor, project.beta.nodes[0], *project.gamma.nodes)
    third_realm = run_json("realm", "continue", "project", "--ignore-roles", "-c", "gamma")["realm"]
    actual["second copy"] = read_origin(f"{third_realm}/orders", "order", "gamma")
    expected = {
        "name before the acceptance": realm,
        "name": [successor, successor],
        "values": [{"plan": "draft"}, {"order": "1,000 EUR"}],
        "roles": [{"beta": "owner", "gamma": "writer"}] * 2,
        "origins": [("beta", "verified", "alpha"), ("beta", "verified", "gamma")],
        "cited event": put_id,
        "SDKs": ["alpha", "alpha"],
        "old realm": ["forbidden", "forbidden"],
        "old history": {"order": "1,000 EUR"},
        "unmoved agent": "forbidden",
        "moved": ["local", "remote"],
        "moved agents": [[None, "out_of_scope"]] * 2,
        "new version": ("gamma", None, None),
        "second copy": ("gamma", "verified", "alpha"),
    }
    return expected, actual


run_comparison_case(run_scenario)
