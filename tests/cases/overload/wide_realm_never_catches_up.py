"""After a restart of its station, no member of a wide realm ever gets one commit of 4 MB.

A station and 20 members share a network of 100 Mbit/s. During an outage one request commits four posts of 1,000 KiB,
whose 20 copies need 6.6 s. The outage ends with a restart of the station, so all members pull at the same time.
The control sends the same posts in four requests, which gives four commits.
"""

import os
import time

from harness import IS_CONTROL, SigningOrganization, ThrottledLink, count_lagging_realms, run_case

BYTES_PER_SECOND = 100_000_000 // 8
MEMBER_COUNT = 20
OBSERVATION_SECONDS = 60


def run_scenario():
    link = ThrottledLink("network")
    organizations = [
        SigningOrganization(f"member{index:02}x", prepare_node=link.add_node) for index in range(MEMBER_COUNT + 1)
    ]
    owner, *members = (organization.enrol_person("person") for organization in organizations)
    realm, station = owner.create_realm(), organizations[0].nodes[0]
    for member in members:
        owner.add_member(realm, realm.id, member)
    for member in members:
        member.wait_for_commit(realm)
    link.bytes_per_second = BYTES_PER_SECOND
    link.set_down(True)
    time.sleep(0.5)
    posts = [owner.sign_post(realm, realm.id, os.urandom(1000 << 10)) for _ in range(4)]
    for batch in [[post] for post in posts] if IS_CONTROL else [posts]:
        owner.commit_batch(batch)
    station.stop_server()
    link.set_down(False)
    time.sleep(3)
    initial_bytes, start_time = sum(link.received_bytes.values()), time.monotonic()
    station.start_server()
    while (
        lagging_count := sum(count_lagging_realms(member, [realm]) for member in members)
    ) and time.monotonic() - start_time < OBSERVATION_SECONDS:
        time.sleep(1)
    seconds, received_mb = time.monotonic() - start_time, (sum(link.received_bytes.values()) - initial_bytes) / 1e6
    return seconds <= 30, (
        f"{seconds:.1f} s after the restart {lagging_count} of {MEMBER_COUNT} members lack the posts, "
        f"and the network has carried {received_mb:.0f} MB"
    )


run_case(run_scenario, "every member has the posts within 30 s of the restart, which takes 82 MB")
