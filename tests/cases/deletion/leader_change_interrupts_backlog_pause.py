"""The clients of a member without room for a backlog can still write after a change of its leader.

Promise: docs/peer-limits.md, "Paused realms". The member's own station has filled the budget until it refuses content,
and the member has then missed 8 MiB of posts. The control keeps its leader.
"""

import os
import time

from harness import IS_CONTROL, SigningOrganization, find_leader, run_comparison_case, summarize_result, wait_until

TIMEOUT_SECONDS = 60
# It exceeds the timeout of a former leader's refusal.
OBSERVATION_SECONDS = 25


def sign_filler(person, realm, count):
    return [person.sign_post(realm, realm.id, os.urandom(1 << 17)) for _ in range(count)]


def run_scenario():
    station = SigningOrganization("alpha")
    member = SigningOrganization("beta", 3, '[storage]\ndisk_budget = "32 MiB"\n')
    alice, bob = station.enrol_person("alice"), member.enrol_person("bob")
    realm, own_realm = alice.create_realm("project"), bob.create_realm("own")
    alice.add_member(realm, realm.id, bob)
    # A mirror below a tenth of the budget would catch up beyond the limit of history.
    for _ in range(4):
        alice.commit_batch(sign_filler(alice, realm, 8))
    for node in member.nodes:
        bob.wait_for_commit(realm, node)

    def is_full():
        is_refused = bob.submit_batch(sign_filler(bob, own_realm, 4))[-1]["status"] != "committed"
        usage = member.nodes[0].get_disk_usage()
        return is_refused and usage["governed_bytes"] + usage["mirror_bytes"] > 0.8 * usage["budget_bytes"]

    wait_until(is_full, 2 * TIMEOUT_SECONDS, "the member's refusal of content", 0.1)
    member.stop_servers()
    for _ in range(8):
        alice.commit_batch(sign_filler(alice, realm, 8))
    member.start_servers()
    is_paused = lambda node: (
        "replica_behind" in str(bob.fetch_json(f"/v1/realms/{realm.id}/events", node=node, limit=1))
    )
    wait_until(lambda: all(map(is_paused, member.nodes)), TIMEOUT_SECONDS, "the pause", 1)

    def post_message(retry_timeout):
        return bob.run_command("post", realm.id, "text", "--retry-timeout", retry_timeout, check=False)

    assert post_message("30s").returncode == 0
    if not IS_CONTROL:
        leader = find_leader(member.nodes)
        leader.stop_server()
        find_leader([node for node in member.nodes if node is not leader])
    deadline, errors = time.monotonic() + OBSERVATION_SECONDS, []
    while time.monotonic() < deadline and not errors:
        if (result := post_message("5s")).returncode != 0:
            errors.append(summarize_result(result))
        time.sleep(1)
    return [], errors


run_comparison_case(run_scenario)
