"""A mirror that has missed the addition of a person gives them a final refusal for the realm or a circle.

Promise: reads.md, "Refusals and lists". In the control the link stays up.
"""

from harness import IS_CONTROL, create_linked_organizations, run_case, run_python_client, run_typescript_client

PYTHON_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]], retry_timeout=1), "beta-bob.json") as client:
        try:
            await client.get_circle(*sys.argv[2:]).get_record("key")
        except realmlog.RealmlogError as error:
            print(error.code, error.retryable)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const [endpoint, realm, circle] = process.argv.slice(2);
const connection = new realmlog.Connection([endpoint], { retryTimeoutMs: 1000 });
const read = new realmlog.Client(connection, "beta-bob.json").getCircle(realm, circle).getRecord("key");
await read.catch(({ code, retryable }) => console.log(code, retryable));
"""


def run_scenario():
    link, alice, bob = create_linked_organizations()
    carol, realm = bob.organization.enrol_person("carol"), alice.create_realm()
    circle = alice.create_circle(realm, "tasks")
    alice.add_member(realm, realm.id, bob)
    bob.wait_for_commit(realm)
    assert carol.fetch_json(f"/v1/realms/{realm.id}/head")[1]["code"] == "not_realm_member"
    assert bob.fetch_json(f"/v1/realms/{realm.id}/events", circle=circle)[1]["code"] == "not_circle_member"
    link.set_down(not IS_CONTROL)
    alice.add_member(realm, realm.id, carol)
    alice.add_member(realm, circle, bob)

    statuses = [
        carol.fetch_json(f"/v1/realms/{realm.id}/head")[0],
        bob.fetch_json(f"/v1/realms/{realm.id}/events", circle=circle)[0],
        bob.run_command(
            "record", "get", f"{realm.id}/{circle}", "key", "--retry-timeout", "1s", check=False
        ).returncode,
    ]
    arguments = [bob.organization.endpoints, realm.id, circle]
    errors = [run_python_client(PYTHON_SOURCE, *arguments), run_typescript_client(TYPESCRIPT_SOURCE, *arguments)]
    has_final_error = any(error.lower().endswith("false") for error in errors)
    return statuses == ([200, 200, 4] if IS_CONTROL else [503, 503, 6]) and not has_final_error, (statuses, errors)


run_case(run_scenario, "each read succeeds, or fails with a retryable error")
