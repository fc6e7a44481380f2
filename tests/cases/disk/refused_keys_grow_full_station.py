"""Refused deletions under idempotency keys must not grow the ledger of a full station, where they count as erasures.

Promise: CORE-11 and OPS-11. `reserved_disk_bytes` exceeds the free space. In the control the deletions have no key.
"""

import os

from harness import IS_CONTROL, SigningOrganization, measure_directory, run_case
from harness.scenarios.full_station import start_with_disk_state
from harness.scenarios.key_fences import create_keyed_writer, sign_refused_deletions
from harness.scenarios.stress_support import ANY_VERSION

MAX_GROWTH_BYTES = 64 << 10


def run_scenario():
    alpha = SigningOrganization("alpha")
    (node,), alice = alpha.nodes, alpha.enrol_person("alice")
    realm = alice.create_realm()
    alice.commit_batch([alice.sign_put(realm, realm.id, "secret", b"value")])
    writer = create_keyed_writer(alice, realm)
    node.stop_server()
    start_with_disk_state(node, alice, realm, is_full=True)
    writer.connection = None
    initial_bytes = measure_directory(node.data_directory / "governed")
    deletions = sign_refused_deletions(writer, 256, is_keyed=not IS_CONTROL)
    codes = {outcome.code for _ in range(40) for outcome in writer.submit_batch(deletions)}
    deletion = writer.build_operation(None, b"\x0e" + writer.hash_key("secret") + ANY_VERSION + b"\0")
    (outcome,) = writer.settle_batch(writer.sign_transaction([deletion], os.urandom(32)))
    node.stop_server()
    growth_bytes = measure_directory(node.data_directory / "governed") - initial_bytes
    return growth_bytes <= MAX_GROWTH_BYTES and outcome.status == "committed", (
        f"refusals with {codes} have added {growth_bytes} bytes; the valid deletion is {outcome.status}"
    )


run_case(run_scenario, f"the ledger grows by at most {MAX_GROWTH_BYTES} bytes, and a valid keyed deletion commits")
