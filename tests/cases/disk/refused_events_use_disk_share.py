"""Events that a station refuses count against their organization's disk share, and are never deducted.

The station's own posts use 83% of its budget. A person of another organization loses updates of a 64 KiB record
with `version_conflict`, which stores nothing. Afterwards the station refuses every post of that organization.
The control makes 5 such updates per round instead of 400.
"""

import json
import os
import time

from harness import IS_CONTROL, SigningOrganization, run_case

BUDGET_BYTES = 128 << 20
UPDATE_COUNT = 5 if IS_CONTROL else 400


def get_disk_usage(node):
    token = (node.directory / "identity/operator.token").read_text().strip()
    return json.loads(node.send_request("GET", "/operator/disk", headers={"authorization": f"Bearer {token}"})[1])


def get_used_fraction(node):
    usage = get_disk_usage(node)
    return sum(usage[f"{name}_bytes"] for name in ("raft", "governed", "mirror", "other")) / BUDGET_BYTES


def run_scenario():
    alpha = SigningOrganization("alpha", tables='[storage]\ndisk_budget = "128 MiB"\n')
    node, alice, bob = alpha.nodes[0], alpha.enrol_person("alice"), SigningOrganization("beta").enrol_person("bob")
    own, shared = alice.create_realm("own"), alice.create_realm("shared")
    alice.add_member(shared, shared.id, bob)
    bob.wait_for_commit(shared)
    bob.commit_batch([bob.sign_put(shared, shared.id, "task", b"first")])
    while get_disk_usage(node)["governed_bytes"] < 0.75 * BUDGET_BYTES:
        alice.commit_batch([alice.sign_post(own, own.id, os.urandom(256 << 10))])
        time.sleep(0.1 if get_used_fraction(node) > 0.75 else 0)
    initial_bytes, conflict_count = get_disk_usage(node)["governed_bytes"], 0
    # A checkpoint shortens the Raft log, which can raise the share once more.
    for _ in range(3):
        for _ in range(UPDATE_COUNT):
            (result,) = bob.submit_batch([bob.sign_put(shared, shared.id, "task", os.urandom(64 << 10), "absent")])
            conflict_count += result["code"] == "version_conflict"
            time.sleep(0.02)
        deadline = time.monotonic() + 40
        while True:
            (result,) = bob.submit_batch([bob.sign_post(shared, shared.id, b"hello")])
            if result["status"] == "committed" or time.monotonic() > deadline:
                break
            time.sleep(1)
        if result["status"] != "committed":
            break
    growth_bytes = get_disk_usage(node)["governed_bytes"] - initial_bytes
    alice.commit_batch([alice.sign_post(own, own.id, b"hello")])
    return result["status"] == "committed", (
        f"{conflict_count} conflicts added {growth_bytes} bytes, and {get_used_fraction(node):.1%} of the budget "
        f"is used; bob's post: {result['status']} {result['code']} {result['message']}"
    )


run_case(run_scenario, "bob's post of 5 bytes commits within 40 s")
