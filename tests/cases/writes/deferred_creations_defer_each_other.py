"""Creations of one circle name that wait for a refused one must not then wait for each other.

Promise: api.md, "Checked commits": one of them commits. Each fsync takes 30 ms. In each round an expired
creation is followed by three valid ones. Needs strace. In the control the first creation is valid too.
"""

import secrets
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.wire import protocol

ROUND_COUNT = 100
# Four creations need at most a few proposals each.
MAX_PROPOSAL_COUNT = 24


def run_scenario():
    alpha = SigningOrganization("alpha")
    (node,), alice = alpha.nodes, alpha.enrol_person("alice")
    realm = alice.create_realm()
    node.stop_server()
    slow_disk = ["strace", "-f", "--seccomp-bpf", "-o", "strace.log", "-D", "-e", "trace=fsync,fdatasync"]
    node.start_server(prefix=[*slow_disk, "-e", "inject=fsync,fdatasync:delay_enter=30000"])
    node.wait_until_ready()

    def sign_creation(name, **overrides):
        content = protocol.CIRCLE_DESCRIPTOR.encode({"secret": secrets.token_hex(32), "name": name})
        nonce = (b"chck" + struct.pack(">I", realm.basis["commit_number"])).hex()
        return alice.sign_event(realm, realm.id, {"type": "circle.create"}, content, nonce=nonce, **overrides)

    def submit_event(event, delay_seconds):
        time.sleep(delay_seconds)
        return alice.submit_batch([event])[0]["status"]

    get_log_index = lambda: node.get_replica_status()["applied_index"]
    for index in range(ROUND_COUNT):
        name, first_index, start_time = f"circle{index}", get_log_index(), time.monotonic()
        events = [sign_creation(name, not_after=None if IS_CONTROL else 1), *(sign_creation(name) for _ in range(3))]
        interval_seconds = 0.021 + 0.002 * (index % 5)
        with ThreadPoolExecutor(4) as executor:
            statuses = list(executor.map(submit_event, events, [interval_seconds * step for step in range(4)]))
        if (proposal_count := get_log_index() - first_index) > MAX_PROPOSAL_COUNT:
            return False, f"{proposal_count} proposals in {time.monotonic() - start_time:.1f} s, with {statuses}"
    return True, "no round has exceeded the limit"


run_case(run_scenario, f"each round takes at most {MAX_PROPOSAL_COUNT} proposals")
