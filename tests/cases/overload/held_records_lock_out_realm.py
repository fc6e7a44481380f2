"""After a restart, a station must load every state that it has let grow.

Promise: CORE-6, CORE-12. A node with 2 GiB takes 4 million held records. The control puts them without a hold.
"""

import struct
import time

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.memory_limits import limit_memory
from harness.scenarios.stress_support import BulkWriter, refresh_basis, run_in_processes

MEMORY_KIB = 2 << 20
BATCH_COUNT, BATCH_SIZE = 4000, 1000


def run_scenario():
    station = SigningOrganization("alpha", prepare_node=lambda it: limit_memory(it, MEMORY_KIB), worker_threads=4)
    alice, (node,) = station.enrol_person("alice"), station.nodes
    realm = alice.create_realm("inventory")
    hold = b"\0" if IS_CONTROL else b"\1" + struct.pack("<Q", int(time.time() + 3600) * 1000)

    def fill_realm(batch_indexes):
        writer = BulkWriter(alice, realm, station.nodes)
        for batch_index in batch_indexes:
            puts = (writer.build_put(f"{batch_index}/{index}", b"") for index in range(BATCH_SIZE))
            held_puts = (put._replace(action=put.action[:-2] + hold + b"\0") for put in puts)
            writer.commit_batch(writer.sign_events(held_puts))

    run_in_processes(fill_realm, range(BATCH_COUNT))
    refresh_basis(alice, realm)
    (post,) = alice.commit_batch([alice.sign_post(realm, realm.id, b"note")])
    node.restart_server()
    try:
        alice.commit_batch([alice.sign_redaction(post)], timeout_seconds=30)
    except RuntimeError as error:
        return False, str(error)
    return True, "the redaction commits"


run_case(run_scenario, "a redaction commits after the restart")
