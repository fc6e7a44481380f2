"""After a compaction of live bodies with runs of zeros, a station accepts more than its snapshot can carry.

Promise: CORE-7, a node with an empty disk rejoins without an operator. Since 764f831c a pack has holes for such runs.
The budget counts allocated blocks, so the receiver of a snapshot must keep those holes. `--control` pads with other bytes.
"""

import hashlib
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    create_realm,
    find_leader,
    invite_person,
    log_progress,
    measure_directory,
    run_case,
    run_cli,
    transfer_realm,
    wait_until,
)

TABLES = '[storage]\ncheckpoint_interval_seconds = 1\ndisk_budget = "64 MiB"\n'


def run_scenario():
    nodes = create_organization("alpha", 3, TABLES)
    (target,) = create_organization("beta")
    other_realm, realm = create_realm("other", "alpha"), create_realm("project", "alpha")
    invite_person("beta", "project", "alpha", "--role", "owner")
    digests = {}

    def put_value(padding, timeout):
        parts = [os.urandom(random.randrange(100)) + padding * random.randrange(60_000, 100_000) for _ in range(5)]
        key, value = f"key-{len(digests)}", b"".join(parts)
        Path("value").write_bytes(value)
        options = ["--file", "value", "-c", "alpha", "--retry-timeout", timeout]
        is_confirmed = run_cli("record", "put", other_realm, key, *options, check=False).returncode == 0
        digests[key] = hashlib.sha256(value).digest() if is_confirmed else None
        return is_confirmed

    def describe_usage():
        leader = find_leader(nodes)
        length = measure_directory(leader.directory / "data/governed")
        return f"{leader.get_disk_usage()['governed_bytes'] >> 20} MiB allocated, {length >> 20} MiB long"

    def count_wrong_values(node):
        def read_digest(key):
            command = [BINARY, "record", "get", other_realm, key, "-c", "alpha", "--endpoint", node.url]
            command += ["--retry-timeout", "2s"]
            return hashlib.sha256(subprocess.run(command, capture_output=True).stdout).digest()

        return sum(read_digest(key) != digest for key, digest in digests.items() if digest)

    while find_leader(nodes).get_disk_usage()["governed_bytes"] < 46 << 20:
        lines = ("s" * 100 + "\n") * 800
        run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", "--retry-timeout", "40s", input=lines)
        put_value(b"x" if IS_CONTROL else b"\0", "40s")
    log_progress(describe_usage())
    run_cli("member", "leave", realm, "-c", "alpha")
    transfer_realm(realm, target, "beta")
    run_cli("post", realm, "a later commit", "-c", "beta", "--retry-timeout", "60s")

    def is_governed():
        return any(copy["is_governed"] and copy["realm"] == realm for copy in nodes[0].get_disk_usage()["realms"])

    wait_until(lambda: not is_governed(), 70, "alpha releases the realm")
    log_progress(f"released: {describe_usage()}")
    for _ in range(0 if "--kill" not in sys.argv else 6):
        node = random.choice(nodes)
        node.kill_server()
        node.start_server()
        time.sleep(random.random())
    time.sleep(10)
    while find_leader(nodes).get_disk_usage()["governed_bytes"] < 40 << 20 and put_value(b"x", "20s"):
        time.sleep(0.2)
    usage = describe_usage()
    log_progress(usage)
    wrong_count = count_wrong_values(find_leader(nodes))
    follower = next(node for node in nodes if node is not find_leader(nodes))
    follower.kill_server()
    shutil.rmtree(follower.directory / "data")
    follower.start_server()
    is_ready = follower.wait_until_ready(40, check=False).returncode == 0
    refusal_count = Path(f"{follower.directory}.log").read_text().count("no room for the leader's snapshot")
    return is_ready and not wrong_count, f"{usage}; {wrong_count=}; {is_ready=}; {refusal_count=}"


run_case(run_scenario, "all values are intact, and the follower with an empty disk is ready within 40 s")
