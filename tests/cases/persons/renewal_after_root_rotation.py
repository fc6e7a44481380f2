"""Every client verifies and renews a grant whose bundle spans several root and station keys."""

from harness import (
    Organization,
    build_python_command,
    build_typescript_command,
    create_realm,
    run_case,
    run_cli,
    run_program,
    summarize_result,
)

EXPECTED = "each client renews the agent after each rotation, and the agent can post"
PYTHON_SOURCE = """
async def renew_file():
    async with realmlog.connect("alpha") as client:
        (await client.renew_grant(realmlog.Credential.load("worker.json"))).save("worker.json")
asyncio.run(renew_file())
"""
TYPESCRIPT_SOURCE = """
(await realmlog.connect("alpha").renewGrant(realmlog.Credential.load("worker.json"))).save("worker.json");
process.exit(0);
"""


def run_scenario():
    alpha = Organization("alpha")
    run_cli("context", "use", "alpha")
    create_realm("project", "alpha")
    run_cli("grant", "issue", "worker", "--lifetime", "1h", "-o", "worker.json")
    for rotate_key in (alpha.rotate_root_key, alpha.rotate_station_key, alpha.rotate_root_key):
        rotate_key()
        run_cli("grant", "renew", "worker.json")
        run_program(build_python_command(PYTHON_SOURCE))
        run_program(build_typescript_command(TYPESCRIPT_SOURCE))
        run_cli("grant", "renew", "worker.json")
    result = run_cli("post", "project", "hello", "--credential", "worker.json", check=False)
    return result.returncode == 0, f"the post exited with {summarize_result(result)}"


run_case(run_scenario, EXPECTED)
