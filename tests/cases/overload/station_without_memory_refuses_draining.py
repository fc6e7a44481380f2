"""A station without memory for more records must take the events that drain a realm or move it away.

Promise: QUEUE-1, QUEUE-2, XFER-1. A realm takes records until the station refuses more. The control has enough memory.
"""

import itertools
import struct
import time

from harness import IS_CONTROL, SigningOrganization, run_case, summarize_result
from harness.scenarios.memory_limits import limit_memory, submit_events
from harness.scenarios.stress_support import BulkWriter, encode_version, put_records, refresh_basis

MEMORY_KIB = 10 << 10
MIN_RECORD_COUNT = 14_000
BATCH_SIZE = 100


def run_scenario():
    station = SigningOrganization("alpha", prepare_node=None if IS_CONTROL else lambda it: limit_memory(it, MEMORY_KIB))
    target, alice = SigningOrganization("beta"), station.enrol_person("alice")
    realm, hold_end = alice.create_realm("jobs"), int(time.time() + 3600) * 1000
    alice.add_member(realm, realm.id, target.enrol_person("bob"))
    task, held = alice.commit_batch(
        [
            alice.sign_put(realm, realm.id, "task", b"work"),
            alice.sign_put(realm, realm.id, "held", b"", "any", hold_end),
        ]
    )
    task_version, held_version = (it["commit"] * 4096 + it["index"] for it in (task, held))
    put_records(alice, realm, station.nodes, range(MIN_RECORD_COUNT), str, process_count=1)
    writer = BulkWriter(alice, realm, station.nodes)
    for batch_index in () if IS_CONTROL else itertools.count():
        puts = writer.sign_events(writer.build_put(f"{batch_index}/{index}", b"") for index in range(BATCH_SIZE))
        if submit_events(writer, puts) != "committed":
            break
    refresh_basis(alice, realm)
    record = writer.hash_key("task") + encode_version(task_version)
    extension = writer.build_operation(None, b"\x14" + record + struct.pack("<IQ", 1, hold_end + 1))
    release = writer.build_operation(None, b"\x15" + record + struct.pack("<IQ", 1, 0))
    requests = {
        "claim": writer.sign_transaction([writer.build_claim("task", task_version, hold_end)]),
        "extension": writer.sign_transaction([extension]),
        "completion": writer.sign_transaction([release, writer.build_operation(None, b"\x0e" + record + b"\0")]),
        "hold release": [alice.sign_put(realm, realm.id, "held", b"", held_version)["bytes"]],
    }
    outcomes = {name: submit_events(writer, submissions) for name, submissions in requests.items()}
    target.nodes[0].retry_command("station", "accept-transfer", realm.id, "--output", "acceptance.json")
    result = alice.run_command("realm", "transfer", "acceptance.json", check=False)
    outcomes["transfer"] = "committed" if result.returncode == 0 else summarize_result(result, 300)
    return set(outcomes.values()) == {"committed"}, f"the outcomes are {outcomes}"


run_case(run_scenario, "a claim, its extension and completion, a hold's release and a transfer commit")
