"""While its node replays a realm, an invited person gets final refusals, and lists that omit the realm.

Promise: reads.md, "Refusals and lists". A slow link prolongs the replay, and the station then stops.
The control lets the replay end first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    create_linked_organizations,
    run_case,
    run_python_client,
    run_typescript_client,
    wait_until,
)

PYTHON_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]], retry_timeout=1), "beta-bob.json") as client:
        try:
            print(len(await client.list_realms()))
        except realmlog.RealmlogError as error:
            print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const connection = new realmlog.Connection([process.argv[2]], { retryTimeoutMs: 1000 });
const realms = new realmlog.Client(connection, "beta-bob.json").listRealms();
console.log(await realms.then(({ length }) => length).catch(({ code }) => code));
"""


def list_wrong_answers(bob, realm, event_id):
    """Return the answers that neither show the realm nor ask for a retry."""
    path = f"/v1/realms/{realm.id}"
    suffixes = ["", "/head", "/circles", "/events", f"/events/{event_id}", f"/circles/{realm.id}/records"]
    requests = [(path + suffix, None, {}) for suffix in suffixes + ["/subscription"] * (not IS_CONTROL)]
    requests += [
        ("/v1/explain", {"realm": realm.id, "circle": realm.id, "action": None}, {}),
        ("/v1/audit/proofs", {"realm": realm.id, "event_id": event_id, "include_body": False}, {}),
        ("/v1/realms", None, {}),
        ("/v1/realms", None, {"reference": realm.id}),
        ("/v1/realms", None, {"reference": "large", "pending": "true"}),
        ("/v1/realm-list", None, {}),
    ]

    def find_wrong_answer(request):
        route, document, query = request
        status, answer = bob.fetch_json(route, document, **query)
        fields = answer if isinstance(answer, dict) else {}
        is_empty = answer == [] or (fields.get("realms") == [] and not fields["is_incomplete"])
        is_wrong = status not in (200, 503) or is_empty or fields.get("allowed") is False
        return f"{route[-12:]} {list(query)}: {fields.get('code', answer)}" if is_wrong else None

    with ThreadPoolExecutor(len(requests)) as executor:
        return list(filter(None, executor.map(find_wrong_answer, requests)))


def run_scenario():
    link, alice, bob = create_linked_organizations()
    (node,), realm = bob.organization.nodes, alice.create_realm("large")
    for _ in range(40):
        posts = alice.commit_batch([alice.sign_post(realm, realm.id, b"x") for _ in range(1000)])
    link.bytes_per_second = None if IS_CONTROL else 150_000
    alice.add_member(realm, realm.id, bob)
    wait_until(lambda: node.get_operator_json(f"/realms/{realm.id}/head"), 60, "the first commits")
    if IS_CONTROL:
        bob.wait_for_commit(realm)
    wrong_answers = list_wrong_answers(bob, realm, posts[0]["id"])
    alice.organization.stop_servers()
    time.sleep(3)
    wrong_answers += list_wrong_answers(bob, realm, posts[0]["id"])
    results = {
        "Python": run_python_client(PYTHON_SOURCE, node.url),
        "TypeScript": run_typescript_client(TYPESCRIPT_SOURCE, node.url),
    }
    wrong_answers += [f"{name}: {result}" for name, result in results.items() if result not in ("1", "replica_behind")]
    head_number = node.get_operator_json(f"/realms/{realm.id}/head")["commit_number"]
    assert IS_CONTROL or head_number < realm.basis["commit_number"], "the replay ended before the reads"

    link.bytes_per_second = None
    alice.organization.start_servers()
    bob.wait_for_commit(realm, timeout_seconds=90)
    assert [view["id"] for view in bob.fetch_json("/v1/realms")[1]] == [realm.id]
    return not wrong_answers, wrong_answers


run_case(run_scenario, "only retryable answers and incomplete lists until the replay ends")
