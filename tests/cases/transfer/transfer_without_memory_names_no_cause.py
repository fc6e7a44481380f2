"""A transfer to a station without memory for the realm must name that cause.

Promise: XFER-1. The control leaves the next station's memory as it is, and the transfer commits.
"""

from harness import IS_CONTROL, SigningOrganization, run_case, summarize_result, wait_until
from harness.scenarios.memory_limits import limit_memory
from harness.scenarios.stress_support import put_records

MEMORY_KIB = 6 << 10
RECORD_COUNT = 14_000


def run_scenario():
    station = SigningOrganization("alpha")
    target = SigningOrganization("beta", prepare_node=None if IS_CONTROL else lambda it: limit_memory(it, MEMORY_KIB))
    alice, bob = station.enrol_person("alice"), target.enrol_person("bob")
    realm = alice.create_realm("inventory")
    alice.add_member(realm, realm.id, bob)
    bob.wait_for_commit(realm)
    put_records(alice, realm, station.nodes, range(RECORD_COUNT), lambda index: f"item/{index}", process_count=1)

    def is_target_paused():
        alice.commit_batch([alice.sign_put(realm, realm.id, "probe", b"value")])
        return bob.fetch_json(f"/v1/realms/{realm.id}/events", limit=1)[1].get("code") == "replica_behind"

    if IS_CONTROL:
        bob.wait_for_commit(realm)
    else:
        wait_until(is_target_paused, 120, "the next station's pause", 1)
    arguments = ["station", "accept-transfer", realm.id, "--output", "acceptance.json"]
    result = target.nodes[0].run_command(*arguments, check=False)
    if result.returncode == 0:
        result = alice.run_command("realm", "transfer", "acceptance.json", check=False)
    return result.returncode == 0 or "memory" in result.stderr, summarize_result(result, 400)


run_case(run_scenario, "the transfer commits, or its error names the lack of memory")
