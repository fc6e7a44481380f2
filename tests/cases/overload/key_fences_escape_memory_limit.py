"""The fences of refused transactions must stay within a station's memory limit.

Promise: storage.md, "Realm states". A person sends refused keyed deletions to each of many realms. The result is the
growth of the node's memory from one start to the next, when no realm is in use. In the control they have no key.
"""

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.key_fences import create_keyed_writer, sign_refused_deletions
from harness.scenarios.memory_limits import limit_memory
from harness.scenarios.stress_support import run_in_processes

MEMORY_MIB = 10
REALM_COUNT, DELETION_COUNT = 1500, 256


def run_scenario():
    tables = "[storage]\ncheckpoint_interval_seconds = 1\n"
    station = SigningOrganization("alpha", tables=tables, prepare_node=lambda it: limit_memory(it, MEMORY_MIB << 10))
    (node,), alice = station.nodes, station.enrol_person("alice")
    realms = [alice.create_realm(str(index)) for index in range(REALM_COUNT)]

    def measure_after_restart():
        node.restart_server()
        return node.get_resident_mib()

    def send_deletions(indexes):
        for index in indexes:
            writer = create_keyed_writer(alice, realms[index])
            writer.settle_batch(sign_refused_deletions(writer, DELETION_COUNT, is_keyed=not IS_CONTROL))

    initial_mib = measure_after_restart()
    run_in_processes(send_deletions, range(REALM_COUNT))
    growth_mib = min(measure_after_restart() for _ in range(5)) - initial_mib
    return growth_mib <= MEMORY_MIB, f"the memory has grown by {growth_mib} MiB"


run_case(run_scenario, f"the memory grows by at most the limit of {MEMORY_MIB} MiB")
