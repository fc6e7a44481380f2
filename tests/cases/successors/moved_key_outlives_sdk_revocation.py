"""`revoke_single_grant` of the Python and TypeScript SDKs ends one key (docs/sdks.md), also after `grant move`.

Each SDK revokes the moved grant of one agent, whose key also has its earlier grant. In the control it revokes that
earlier grant, without a move.
"""

from pathlib import Path

from harness import IS_CONTROL, run_cli, run_comparison_case, run_json, run_python_client, run_typescript_client
from harness.scenarios.lost_station import Project, read_error_code

PYTHON_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), sys.argv[2]) as client:
        await client.revoke_single_grant(sys.argv[3])

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]]), process.argv[3]);
await client.revokeSingleGrant(process.argv[4]);
process.exit(0);
"""
CLIENTS = {"python": (run_python_client, PYTHON_SOURCE), "typescript": (run_typescript_client, TYPESCRIPT_SOURCE)}


def run_scenario():
    project = Project()
    public_keys = {}
    for name in CLIENTS:
        run_cli("key", "generate", f"{name}.json")
        public_keys[name] = run_json("key", "show", f"{name}.json")["public_key"]
        options = ("--output", f"{name}.bundle", "--public-key", public_keys[name], "--circle", "project")
        run_cli("grant", "issue", name, *options, "-c", "gamma")
        run_cli("key", "install", f"{name}.json", f"{name}.bundle")
        Path(f"leaked-{name}.json").write_text(Path(f"{name}.json").read_text())
    project.stop_station()
    project.continue_realm()
    run_cli("realm", "accept", "project", "-c", "gamma")
    if not IS_CONTROL:
        run_cli("grant", "move", "project", "--output-directory", "moved", "-c", "gamma")
        for name, public_key in public_keys.items():
            run_cli("key", "install", f"{name}.json", f"moved/{public_key}.bundle")

    is_readable = {}
    for name, (run_client, source) in CLIENTS.items():
        grant_id = run_json("whoami", "--credential", f"{name}.json", "-c", "gamma")["grant_id"]
        run_client(source, project.gamma.nodes[0].url, "gamma.json", grant_id)
        code = read_error_code("events", project.realm, "--credential", f"leaked-{name}.json", "-c", "gamma")
        is_readable[name] = code != "grant_revoked"
    return dict.fromkeys(CLIENTS, False), is_readable


run_comparison_case(run_scenario)
