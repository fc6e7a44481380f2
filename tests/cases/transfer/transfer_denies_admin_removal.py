"""An admin's `member remove` that spans a transfer is denied instead of being signed again.

docs/station-operations.md: "Clients get `unknown` meanwhile, and SDKs retry." An admin's SDK client has read the realm
before the transfer, and removes a member while the new station is down. That station refuses the basis, and after an
`unknown` the client signs no replacement. In the control the same person is an owner.
"""

import asyncio
import sys

from harness import IS_CONTROL, PROJECT_DIRECTORY, Organization, create_realm, run_case, run_cli

EXPECTED = "the removal commits once the transfer has ended"


async def remove_during_transfer(alpha, beta, realm):
    sys.path.append(str(PROJECT_DIRECTORY / "sdk/python/src"))
    import realmlog

    connection = realmlog.Connection([alpha.nodes[0].url])
    async with realmlog.Client(connection, "moderator.json") as client:
        circle = client.get_circle(realm)
        await circle.post_message("before the transfer")
        run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
        beta.stop_servers()
        removal = asyncio.ensure_future(circle.remove_member(realmlog.Credential.load("guest.json").identity))
        await asyncio.sleep(4)
        beta.nodes[0].start_server()
        try:
            return True, f"commit {(await removal).commit_number}"
        except realmlog.RealmlogError as error:
            return False, str(error)


def run_scenario():
    alpha, beta = map(Organization, ["alpha", "beta"])
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("invite", alpha.add_person("guest"), realm, "-c", "alpha")
    role = "owner" if IS_CONTROL else "admin"
    run_cli("invite", alpha.add_person("moderator"), realm, "--role", role, "-c", "alpha")
    beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    return asyncio.run(remove_during_transfer(alpha, beta, realm))


run_case(run_scenario, EXPECTED)
