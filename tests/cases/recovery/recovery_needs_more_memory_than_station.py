"""A station must recover a realm with the memory in which it has governed that realm.

Promise: OPS-6. A realm takes records until the station refuses more. Only a partner holds them, and the last
ones are long enough to fill several pages. The control gives the restored node more memory.
"""

import itertools

from harness import IS_CONTROL, SigningOrganization, run_case, summarize_result
from harness.scenarios.memory_limits import limit_memory
from harness.scenarios.stress_support import BulkWriter, put_records, refresh_basis

MEMORY_KIB = 10 << 10
MIN_RECORD_COUNT = 14_000
BATCH_SIZE = 250
LONG_VALUE = bytes(12 << 10)


def put_batch(writer, batch_index):
    """Return False if the station has no memory for the batch."""
    puts = writer.sign_events(writer.build_put(f"{batch_index}/{index}", LONG_VALUE) for index in range(BATCH_SIZE))
    while (outcome := writer.submit_batch(puts)[-1]).status == "unknown" and outcome.code != "storage_unavailable":
        pass
    return outcome.status == "committed"


def run_scenario():
    station = SigningOrganization("alpha", prepare_node=lambda node: limit_memory(node, MEMORY_KIB))
    partner, (node,) = SigningOrganization("beta"), station.nodes
    alice, bob = station.enrol_person("alice"), partner.enrol_person("bob")
    realm = alice.create_realm("inventory")
    alice.add_member(realm, realm.id, bob)
    node.run_command("station", "backup", "alpha.backup")
    put_records(alice, realm, station.nodes, range(MIN_RECORD_COUNT), str, process_count=1)
    writer = BulkWriter(alice, realm, station.nodes)
    for batch_index in itertools.count():
        if not put_batch(writer, batch_index):
            break
    head = refresh_basis(alice, realm)
    bob.wait_for_commit(realm)
    if IS_CONTROL:
        limit_memory(node, 64 * MEMORY_KIB)
    station.restore_backup("alpha.backup")
    result = station.recover_station(check=False)
    if result.returncode != 0:
        return False, f"`station recover` ends with {summarize_result(result, 600)}"
    (outcome,) = alice.commit_batch([alice.sign_post(realm, realm.id, b"after the recovery")])
    return outcome["commit"] > head["commit_number"], f"a post follows commit {outcome['commit'] - 1}"


run_case(run_scenario, "`station recover` succeeds, and a post follows the partner's last commit")
