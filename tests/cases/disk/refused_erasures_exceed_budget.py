"""Erasures that the realm's rules refuse must not take a full station past its budget.

Promise: OPS-11. For 20 s a person who is no member sends deletions with bodies of 4 KiB to a station of three nodes.
The control sends posts instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SigningOrganization, measure_directory, run_case
from harness.scenarios.full_station import fill_budget

BUDGET_BYTES = 16 << 20


def run_scenario():
    alpha = SigningOrganization("alpha", 3, tables='[storage]\ndisk_budget = "16 MiB"\n', worker_threads=None)
    alice, outsider = alpha.enrol_person("alice"), alpha.enrol_person("outsider")
    realm = alice.create_realm()
    (post,) = alice.commit_batch([alice.sign_post(realm, realm.id, b"secret")])
    fill_budget(alice, realm)
    deletion = {"type": "record.delete", "key": "00" * 32, "expected": "any", "override_hold": False}
    action, deadline = {"type": "message.post"} if IS_CONTROL else deletion, time.monotonic() + 20

    def send_events():
        events = [outsider.sign_event(realm, realm.id, action, b"p" * 4096) for _ in range(250)]
        while time.monotonic() < deadline:
            outsider.submit_batch(events)

    peak_bytes = 0
    with ThreadPoolExecutor(2) as pool:
        senders = [pool.submit(send_events) for _ in range(2)]
        while not all(sender.done() for sender in senders):
            peak_bytes = max(peak_bytes, *(measure_directory(node.data_directory) for node in alpha.nodes))
            time.sleep(0.1)
        for sender in senders:
            sender.result()
    alice.commit_batch([alice.sign_redaction(post)])
    return peak_bytes <= BUDGET_BYTES, f"a node has used {peak_bytes / BUDGET_BYTES:.0%} of its budget"


run_case(run_scenario, "every node stays within its budget, and a redaction still commits")
