"""A writer must not take a full station to a multiple of its budget by giving its erasures bodies.

Promise: OPS-11. It stores short posts and records, and sends their redactions and deletions with bodies of 4 KiB. It
repeats each refused one without the padding. The control sends no padding.
"""

from harness import IS_CONTROL, SigningOrganization, measure_directory, run_case
from harness.scenarios.full_station import fill_budget

BUDGET_BYTES, TARGET_COUNT, BATCH_LENGTH = 16 << 20, 3000, 200


def run_scenario():
    alpha = SigningOrganization("alpha", tables='[storage]\ndisk_budget = "16 MiB"\n', worker_threads=None)
    (node,) = alpha.nodes
    alice = alpha.enrol_person("alice")
    realm, actions = alice.create_realm(), []
    for start in range(0, TARGET_COUNT, BATCH_LENGTH):
        posts = [alice.sign_post(realm, realm.id, b"x") for _ in range(BATCH_LENGTH)]
        puts = [alice.sign_put(realm, realm.id, str(start + index), b"x") for index in range(BATCH_LENGTH)]
        alice.commit_batch(posts + puts)
        actions += [alice.sign_redaction(post)["action"] for post in posts]
        deletion = {"type": "record.delete", "expected": "any", "override_hold": False}
        actions += [{**deletion, "key": put["action"]["key"]} for put in puts]
    fill_budget(alice, realm)
    initial_bytes = measure_directory(node.data_directory / "governed")
    for start in range(0, len(actions), BATCH_LENGTH):
        padding = None if IS_CONTROL else b"p" * 4096
        events = [alice.sign_event(realm, realm.id, it, padding) for it in actions[start : start + BATCH_LENGTH]]
        refused = [result["action"] for result in alice.submit_batch(events) if result["status"] != "committed"]
        if refused:
            alice.commit_batch([alice.sign_event(realm, realm.id, action) for action in refused])
    node.stop_server()
    growth_bytes = measure_directory(node.data_directory / "governed") - initial_bytes
    return growth_bytes < BUDGET_BYTES // 2, f"{len(actions)} erasures have added {growth_bytes >> 10} KiB"


run_case(run_scenario, "every erasure commits, and together they add less than half of the budget")
