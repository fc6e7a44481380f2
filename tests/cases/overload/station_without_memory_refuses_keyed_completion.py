"""A station without memory for more records must take a task's completion that has an idempotency key.

Promise: QUEUE-1, QUEUE-2. A realm takes records until the station refuses more. The control's completion has no key.
"""

import itertools
import os
import struct
import time

from harness import IS_CONTROL, SigningOrganization, run_comparison_case
from harness.scenarios.memory_limits import limit_memory, submit_events
from harness.scenarios.stress_support import BulkWriter, encode_version, put_records, refresh_basis

MEMORY_KIB = 10 << 10
MIN_RECORD_COUNT = 14_000
BATCH_SIZE = 100


def run_scenario():
    station = SigningOrganization("alpha", prepare_node=lambda it: limit_memory(it, MEMORY_KIB))
    alice = station.enrol_person("alice")
    realm = alice.create_realm("jobs")
    (task,) = alice.commit_batch([alice.sign_put(realm, realm.id, "task", b"work")])
    version, writer = task["commit"] * 4096 + task["index"], BulkWriter(alice, realm, station.nodes)
    writer.commit_batch(writer.sign_transaction([writer.build_claim("task", version, int(time.time() + 3600) * 1000)]))
    put_records(alice, realm, station.nodes, range(MIN_RECORD_COUNT), str, process_count=1)
    for batch_index in itertools.count():
        puts = writer.sign_events(writer.build_put(f"{batch_index}/{index}", b"") for index in range(BATCH_SIZE))
        if submit_events(writer, puts) != "committed":
            break
    refresh_basis(alice, realm)
    record = writer.hash_key("task") + encode_version(version)
    release = writer.build_operation(None, b"\x15" + record + struct.pack("<IQ", 1, 0))
    deletion = writer.build_operation(None, b"\x0e" + record + b"\0")
    completion = writer.sign_transaction([release, deletion], None if IS_CONTROL else os.urandom(32))
    return "committed", submit_events(writer, completion)


run_comparison_case(run_scenario)
