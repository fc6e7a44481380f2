"""In another station's realm, an invitation fails with `upgrade_required` if the client's first node runs release 0.2.0.

Promise: OPS-1. Needs REALMLOG_RELEASED_BINARY. An invitation to the root circle needs no upgraded node. One to a child circle
needs one, because it opens the root circle only if that is empty. In the control all nodes run the current release.
"""

import os

from harness import (
    BINARY,
    IS_CONTROL,
    Organization,
    build_python_command,
    build_typescript_command,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_program,
)

RELEASED_BINARY = os.environ["REALMLOG_RELEASED_BINARY"]


EXPECTED = "an invitation fails only if it needs the station's head and no node is upgraded"
PYTHON_SOURCE = """
async def main():
    member = realmlog.connect(sys.argv[2]).credential.identity
    async with realmlog.connect("beta") as client:
        circle = await client.open_circle(sys.argv[1])
        try:
            await client.invite_member(member, [circle])
            print("invited")
        except realmlog.RealmlogError as error:
            print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const [path, context] = process.argv.slice(-2);
const member = realmlog.connect(context).credential.identity;
const client = realmlog.connect("beta");
const invitation = client.inviteMember(member, [await client.openCircle(path)]);
console.log(await invitation.then(() => "invited", (error) => error.code ?? error));
await client.connection.close();
"""


def invite_with_each_client(organization, path):
    contexts = [f"person-{os.urandom(4).hex()}" for _ in range(3)]
    references = list(map(organization.add_person, contexts))
    result = run_cli("invite", references[0], path, "-c", "beta", check=False)
    failure = "upgrade_required" if "upgrade_required" in result.stderr else result.stderr
    return [
        failure if result.returncode else "invited",
        run_program(build_python_command(PYTHON_SOURCE, path, contexts[1])).strip(),
        run_program(build_typescript_command(TYPESCRIPT_SOURCE, path, contexts[2])).strip(),
    ]


def run_scenario():
    beta = Organization("beta", 3, binary=None if IS_CONTROL else RELEASED_BINARY)
    alpha = Organization("alpha")
    realm = create_realm("project", "alpha")
    retry_cli("invite", beta.person_reference, realm, "--role", "owner", "-c", "alpha")
    retry_cli("circle", "create", f"{realm}/tasks", "-c", "beta")
    for node in beta.nodes:
        retry_cli("member", "list", f"{realm}/tasks", "-c", "beta", "--endpoint", node.url)
    results = [invite_with_each_client(alpha, path) for path in (realm, f"{realm}/tasks")]
    node = beta.nodes[-1]
    node.stop_server()
    node.binary = BINARY
    node.start_server()
    node.wait_until_ready()
    results.append(invite_with_each_client(alpha, f"{realm}/tasks"))
    expected_results = [
        [result] * 3 for result in ("invited", "invited" if IS_CONTROL else "upgrade_required", "invited")
    ]
    return results == expected_results, f"root circle, child circle, child circle after one upgrade: {results}"


run_case(run_scenario, EXPECTED)
