"""After a restart, the first use of a partner's long revocation log must not stall a follower's other realms.

The partner is stopped during each restart, and then posts. The result is the best of all rounds, which removes delays
of the machine. With `--control` the follower keeps running.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SigningOrganization, find_leader, run_case
from harness.scenarios.partner_revocations import revoke_new_agents
from harness.scenarios.stress_support import run_in_processes

BATCH_COUNT, BATCH_SIZE = 1_600, 250
ROUND_COUNT = 3
MAX_DURATION_SECONDS = 0.5


def run_scenario():
    alpha = SigningOrganization("alpha", 3, "[storage]\ncheckpoint_interval_seconds = 1\n")
    beta = SigningOrganization("beta", worker_threads=None)
    (partner,), alice, bob = beta.nodes, alpha.enrol_person("alice"), beta.enrol_person("bob")
    shared_realm, other_realm = alice.create_realm("shared"), alice.create_realm("other")
    run_in_processes(lambda indexes: [revoke_new_agents(bob, BATCH_SIZE) for _ in indexes], range(BATCH_COUNT))
    alice.add_member(shared_realm, shared_realm.id, bob)

    def post_from_partner():
        if not partner.is_running():
            partner.start_server()
        partner.wait_until_ready(60)
        bob.commit_batch([bob.sign_post(shared_realm, shared_realm.id, b"x")], timeout_seconds=120)
        alice.wait_for_commit(shared_realm, follower, 120)

    def measure_post():
        """Return the time from a post's confirmation until the follower serves it."""
        alice.commit_batch([alice.sign_post(other_realm, other_realm.id, b"x")], leader)
        start_time = time.monotonic()
        alice.wait_for_commit(other_realm, follower, 120)
        return time.monotonic() - start_time

    max_durations = []
    for _ in range(ROUND_COUNT):
        leader = find_leader(alpha.nodes)
        follower = next(node for node in alpha.nodes if node is not leader)
        post_from_partner()
        partner.stop_server()
        if not IS_CONTROL:
            follower.restart_server()
        measure_post()
        with ThreadPoolExecutor(1) as executor:
            future, durations = executor.submit(post_from_partner), []
            while not future.done():
                durations.append(measure_post())
                time.sleep(0.02)
            future.result()
        max_durations.append(round(max(durations), 3))
    return min(max_durations) < MAX_DURATION_SECONDS, f"each round's slowest read took {max_durations} s"


run_case(run_scenario, f"in some round, the follower serves every post within {MAX_DURATION_SECONDS} s")
