"""A non-member's oversized `realm.transfer` makes the station refuse other people's valid events.

The acceptance's Merkle path has no length limit when it is decoded, and the event counts as 1 KiB in
every budget. Its Raft proposal exceeds 8 MiB, and each event in that proposal gets the permanent
outcome `refused` with `request_too_large`, also a retry of an event that has already committed.
With `--control` the path is empty.
"""

import threading
import time

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.wire.protocol import ZERO_HASH

DURATION_SECONDS = 25


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    alice, mallory = alpha.enrol_person("alice"), alpha.enrol_person("mallory")
    realm, other_realm = alice.create_realm(), mallory.create_realm("other")
    path = {"directions": 0, "siblings": [ZERO_HASH] * (0 if IS_CONTROL else 262_122)}
    acceptance = {"station_certificate": ZERO_HASH, "batch": {"signature": "00" * 64, "path": path}}
    transfer = mallory.sign_event(
        other_realm,
        other_realm.id,
        {"type": "realm.transfer", "station": "11" * 32, "tenure": 1, "acceptance": acceptance},
    )
    committed_post = alice.sign_post(realm, realm.id, b"committed")
    alice.commit_batch([committed_post])
    deadline = time.monotonic() + DURATION_SECONDS
    outcomes = {"new posts": [], "retries of a committed post": []}

    def list_refusals(name):
        return [result for result in outcomes[name] if result["status"] == "refused"]

    def is_running():
        return time.monotonic() < deadline and not all(len(list_refusals(name)) >= 3 for name in outcomes)

    def repeat_transfer():
        while is_running():
            mallory.submit_batch([transfer])
            time.sleep(0.05)

    def repeat_write(name, get_event):
        while is_running():
            outcomes[name] += alice.submit_batch([get_event()])
            time.sleep(0.005)

    threads = [threading.Thread(target=repeat_transfer) for _ in range(2)]
    for _ in range(3):
        threads += [
            threading.Thread(
                target=repeat_write, args=["new posts", lambda: alice.sign_post(realm, realm.id, b"hello")]
            ),
            threading.Thread(target=repeat_write, args=["retries of a committed post", lambda: committed_post]),
        ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    refusals = [result for name in outcomes for result in list_refusals(name)]
    summary = "; ".join(
        f"{len(list_refusals(name))} of {len(results)} {name} were refused" for name, results in outcomes.items()
    )
    return not refusals, summary + (f": {refusals[0]['code']}: {refusals[0]['message']}" if refusals else "")


run_case(run_scenario, "no valid post is refused, and each retry of a committed post gets its receipt")
