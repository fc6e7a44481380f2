"""Starts a station of one node with or without free disk space, or fills its budget."""

import time

from harness import wait_until


def start_with_disk_state(node, person, realm, is_full):
    """Start the stopped `node`, and wait until it refuses a post of `person` if `is_full`, and commits one otherwise."""
    node.write_configuration(f"[storage]\nreserved_disk_bytes = {1 << 50}\n" if is_full else "")
    node.start_server()
    expected_code = "storage_unavailable" if is_full else None
    wait_until(
        lambda: person.submit_batch([person.sign_post(realm, realm.id, b"x")])[0]["code"] == expected_code,
        60,
        f"a post with the code {expected_code}",
        interval_seconds=0.1,
    )


def fill_budget(person, realm):
    """Post until the station has refused 20 posts in a row, within which it can shorten its Raft log."""
    refusal_count = 0
    while refusal_count < 20:
        (result,) = person.submit_batch([person.sign_post(realm, realm.id, b"f" * 32768)])
        refusal_count = 0 if result["status"] == "committed" else refusal_count + 1
        time.sleep(0.15 * bool(refusal_count))
