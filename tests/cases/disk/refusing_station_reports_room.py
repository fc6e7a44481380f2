"""A station that refuses content for its disk budget must report that, also if index entries in memory are what fills it.

Promise: CORE-11. Small requests of short posts approach the limit. `--control` ends with large posts, which leave
nearly no index entries in memory.
"""

import time

from harness import IS_CONTROL, SigningOrganization, get_doctor_line, run_case


def run_scenario():
    alpha = SigningOrganization("alpha", tables='[storage]\ndisk_budget = "32 MiB"\n', worker_threads=None)
    (node,) = alpha.nodes
    alice = alpha.enrol_person("alice")
    realm = alice.create_realm()

    def try_posts(count, length):
        results = alice.submit_batch([alice.sign_post(realm, realm.id, b"x" * length) for _ in range(count)])
        return results[0]["status"] == "committed"

    while node.get_disk_usage()["used_bytes"] < 27 << 20:
        try_posts(1, 100_000)
    refusal_count = 0
    while refusal_count < 20:
        is_committed = try_posts(1, 100_000) if IS_CONTROL else try_posts(10, 1)
        refusal_count = 0 if is_committed else refusal_count + 1
        time.sleep(0.1 * bool(refusal_count))
    line = get_doctor_line(node, "disk")
    return "writes are refused" in line, line


run_case(run_scenario, "`doctor` says that writes are refused")
