"""A busy organization that has upgraded must keep its sessions with a partner that runs 6391ee76.

Only this release knows the chunk header 0xC002. A paced node sends it before the evidence
of a new signer that it pushes to a member. alpha's agents post to a realm of beta, of which gamma is a member, over links
with 10 ms of delay. Meanwhile gamma posts to a realm of alpha. The control upgrades gamma too.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY_6391EE76, IS_CONTROL, DelayedLink, SigningOrganization, run_case
from harness.scenarios.stress_support import BulkWriter

WRITER_COUNT, AGENT_COUNT, AGENT_INTERVAL_SECONDS = 16, 60, 0.05


def count_opened_sessions(node):
    lines = node.send_request("GET", "/metrics", headers=node.get_operator_headers())[1].decode().splitlines()
    return next(int(line.split()[-1]) for line in lines if "opened_sessions" in line and not line.startswith("#"))


def post_message(writer):
    writer.commit_batch(writer.sign_events([writer.build_post(bytes(200))]))


def run_scenario():
    link = DelayedLink(0.01)
    alpha, beta = (SigningOrganization(name, prepare_node=link.add_node) for name in ("alpha", "beta"))
    gamma = SigningOrganization("gamma", prepare_node=link.add_node, binary=None if IS_CONTROL else BINARY_6391EE76)
    alice, bob, carol = alpha.enrol_person("alice"), beta.enrol_person("bob"), gamma.enrol_person("carol")
    realm, alpha_realm = bob.create_realm(), alice.create_realm()
    for owner, shared_realm, member in ((bob, realm, alice), (bob, realm, carol), (alice, alpha_realm, carol)):
        owner.add_member(shared_realm, shared_realm.id, member)
        member.wait_for_commit(shared_realm)
    agents, is_running = alice.issue_agents(AGENT_COUNT), True

    def measure_slowest_post(signer, realm):
        writer, max_seconds = BulkWriter(signer, realm, signer.organization.nodes), 0
        while is_running:
            start_time = time.monotonic()
            post_message(writer)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
        return max_seconds

    with ThreadPoolExecutor(WRITER_COUNT + 1) as pool:
        writers = [pool.submit(measure_slowest_post, alice, realm) for _ in range(WRITER_COUNT)]
        writers.append(pool.submit(measure_slowest_post, carol, alpha_realm))
        try:
            time.sleep(2)
            initial_count = count_opened_sessions(gamma.nodes[0])
            for agent in agents:
                post_message(BulkWriter(agent, realm, alpha.nodes))
                time.sleep(AGENT_INTERVAL_SECONDS)
        finally:
            is_running = False
    max_seconds = [writer.result() for writer in writers][-1]
    session_count = count_opened_sessions(gamma.nodes[0]) - initial_count
    return (
        session_count < 4,
        f"gamma has opened {session_count} sessions, and its slowest post took {max_seconds:.2f} s",
    )


run_case(run_scenario, "gamma keeps its sessions")
