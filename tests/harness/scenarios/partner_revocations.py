"""Steps of the cases in which a partner of a full station revokes many grants."""

import time

from harness import IS_CONTROL, SigningOrganization, wait_until
from harness.wire import protocol
from harness.wire.protocol import Domain

BATCH_COUNT, BATCH_SIZE = 120, 250


def create_full_station():
    """Return the node of the full station, and a person of a partner who has posted there."""
    alpha, beta = (
        SigningOrganization("alpha", tables='[storage]\ndisk_budget = "16 MiB"\n', worker_threads=None),
        SigningOrganization("beta", worker_threads=None),
    )
    alice, bob = alpha.enrol_person("alice"), beta.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    bob.commit_batch([bob.sign_post(realm, realm.id, b"x")])

    def is_post_refused():
        results = alice.submit_batch([alice.sign_post(realm, realm.id, b"f" * 16384) for _ in range(16)])
        return results[0]["code"] == "storage_unavailable"

    # A checkpoint can free room after the first refusal.
    refusals = []
    wait_until(
        lambda: refusals.append(is_post_refused()) or refusals[-20:] == [True] * 20,
        120,
        "a full station",
        interval_seconds=0.1,
    )
    return alpha.nodes[0], bob


def revoke_new_agents(person, agent_count):
    grants = [person.sign_agent_grant()[1] for _ in range(agent_count)]
    contents = [protocol.GRANT.encode(grant["grant"]["content"]) for grant in grants]
    for actions in (grants, [{"revoke": protocol.compute_hash(Domain.GRANT, content)} for content in contents]):
        for outcome in person.submit_control_actions(actions):
            assert outcome["status"] == "committed", outcome


def revoke_agents(person):
    for _ in range(0 if IS_CONTROL else BATCH_COUNT):
        revoke_new_agents(person, BATCH_SIZE)
    time.sleep(3)
