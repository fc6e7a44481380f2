"""Another organization must not fill a station with the fences of its refused transactions.

Promise: FED-9. The station's own posts use 70% of its budget. A reader of another organization then repeats 256 keyed
deletions 400 times. In the control they have no key.
"""

import os

from harness import IS_CONTROL, SigningOrganization, run_case, wait_until
from harness.scenarios.key_fences import create_keyed_writer, sign_refused_deletions

BUDGET_BYTES = 16 << 20


def run_scenario():
    alpha = SigningOrganization("alpha", tables='[storage]\ndisk_budget = "16 MiB"\n', worker_threads=None)
    alice, bob = alpha.enrol_person("alice"), SigningOrganization("beta", worker_threads=None).enrol_person("bob")
    own, shared = alice.create_realm("own"), alice.create_realm("shared")
    create_keyed_writer(alice, shared)
    alice.add_member(shared, shared.id, bob, "reader")
    writer = create_keyed_writer(bob, shared)

    def measure_ledger():
        return alpha.nodes[0].get_operator_json("/disk")["governed_bytes"] / BUDGET_BYTES

    def try_post(content):
        return alice.submit_batch([alice.sign_post(own, own.id, content)])[0]["status"] == "committed"

    while measure_ledger() < 0.7:
        wait_until(lambda: try_post(os.urandom(64 << 10)), 60, "a post below the budget")
    deletions = sign_refused_deletions(writer, 256, is_keyed=not IS_CONTROL)
    for _ in range(400):
        writer.submit_batch(deletions)
    has_room = bool(wait_until(lambda: try_post(b"hello"), 60))
    return has_room, f"the ledger uses {measure_ledger():.0%} of the budget; {has_room=}"


run_case(run_scenario, "a post of the station's own person commits")
