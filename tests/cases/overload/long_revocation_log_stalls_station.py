"""After a restart, the first use of a partner's long revocation log stalls the station's other realms.

The station orders nothing while it reads that log. The partner is stopped during each restart, and then posts.
The result is the best of all rounds, which removes delays of the machine. With `--control` the station keeps running.
"""

import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.wire import protocol
from harness.wire.protocol import Domain

PROCESS_COUNT, BATCH_COUNT, BATCH_SIZE = 8, 200, 250
ROUND_COUNT = 5
MAX_DURATION_SECONDS = 0.5


def revoke_agents(person):
    for _ in range(BATCH_COUNT):
        grants = [person.sign_agent_grant()[1] for _ in range(BATCH_SIZE)]
        contents = [protocol.GRANT.encode(grant["grant"]["content"]) for grant in grants]
        for actions in (grants, [{"revoke": protocol.compute_hash(Domain.GRANT, content)} for content in contents]):
            for outcome in person.submit_control_actions(actions):
                assert outcome["status"] == "committed", outcome
    print(f"revocation_count={outcome['revocation_count']}", flush=True)


def measure_post(person, realm):
    start_time = time.monotonic()
    person.commit_batch([person.sign_post(realm, realm.id, b"x")], timeout_seconds=120)
    return time.monotonic() - start_time


def run_scenario():
    alpha, beta = SigningOrganization("alpha", worker_threads=None), SigningOrganization("beta", worker_threads=None)
    (station,), (partner,) = alpha.nodes, beta.nodes
    alice, bob = alpha.enrol_person("alice"), beta.enrol_person("bob")
    shared_realm, other_realm = alice.create_realm("shared"), alice.create_realm("other")
    context = multiprocessing.get_context("fork")
    workers = [context.Process(target=revoke_agents, args=[bob], daemon=True) for _ in range(PROCESS_COUNT)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
        assert worker.exitcode == 0
    alice.add_member(shared_realm, shared_realm.id, bob)
    measure_post(bob, shared_realm)

    def post_from_partner():
        partner.start_server()
        partner.wait_until_ready(60)
        measure_post(bob, shared_realm)

    max_durations = []
    for _ in range(ROUND_COUNT):
        partner.stop_server()
        if not IS_CONTROL:
            station.stop_server()
            station.start_server()
            station.wait_until_ready(60)
        measure_post(alice, other_realm)
        with ThreadPoolExecutor(1) as executor:
            future, durations = executor.submit(post_from_partner), []
            while not future.done():
                durations.append(measure_post(alice, other_realm))
                time.sleep(0.02)
            future.result()
        max_durations.append(round(max(durations), 3))
    return min(max_durations) < MAX_DURATION_SECONDS, f"each round's slowest post took {max_durations} s"


run_case(run_scenario, f"in some round, every post in the other realm takes less than {MAX_DURATION_SECONDS} s")
