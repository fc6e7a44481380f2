"""Redactions of short messages take a full station without an archive past its budget.

Promise: OPS-11. Each adds a commit, and frees less. `--control` redacts only 250 messages.
"""

from harness import IS_CONTROL, SigningOrganization, measure_directory, run_case
from harness.scenarios.full_station import fill_budget

BUDGET_BYTES, POST_COUNT, BATCH_LENGTH = 16 << 20, 15_000, 250


def run_scenario():
    alpha = SigningOrganization("alpha", tables='[storage]\ndisk_budget = "16 MiB"\n', worker_threads=None)
    (node,), alice = alpha.nodes, alpha.enrol_person("alice")
    realm, batches = alice.create_realm(), []
    for _ in range(POST_COUNT // BATCH_LENGTH):
        batches.append(alice.commit_batch([alice.sign_post(realm, realm.id, b"x") for _ in range(BATCH_LENGTH)]))
    fill_budget(alice, realm)
    for posts in batches[: 1 if IS_CONTROL else None]:
        alice.commit_batch([alice.sign_redaction(post) for post in posts])
    used_bytes = measure_directory(node.data_directory)
    return used_bytes <= BUDGET_BYTES, f"the node uses {used_bytes / BUDGET_BYTES:.0%} of its budget"


run_case(run_scenario, "every redaction commits, and the node stays within its budget")
