"""A full station must commit revocations while it upgrades from 6391ee76, and every redaction afterwards.

Promise: CORE-11, B-11. The upgraded leader's erasures have no limit, but the followers of that release stop at 99% of
their budget. The control sends no redactions before every node is upgraded.
"""

from harness import (
    BINARY,
    BINARY_6391EE76,
    IS_CONTROL,
    SigningOrganization,
    make_leader,
    run_case,
    summarize_result,
    wait_until,
)
from harness.scenarios.full_station import fill_budget

POST_COUNT, BATCH_LENGTH = 10_000, 50


def restart_node(node, binary):
    node.stop_server()
    node.binary = binary
    node.start_server()
    node.wait_until_ready(60)


def run_scenario():
    tables = '[storage]\ndisk_budget = "16 MiB"\n'
    alpha = SigningOrganization("alpha", 3, tables=tables, worker_threads=None, binary=BINARY_6391EE76)
    alice, bob, posts = alpha.enrol_person("alice"), alpha.enrol_person("bob"), []
    realm, (upgraded_node, *released_nodes) = alice.create_realm(), alpha.nodes
    while len(posts) < POST_COUNT:
        posts += alice.commit_batch([alice.sign_post(realm, realm.id, b"x") for _ in range(250)])
    restart_node(upgraded_node, BINARY)
    make_leader(alpha.nodes, upgraded_node)
    fill_budget(alice, realm)

    def try_redactions():
        results = alice.submit_batch([alice.sign_redaction(post) for post in posts[:BATCH_LENGTH]])
        is_done = all(result["code"] in (None, "invalid_request") for result in results)
        if is_done:
            del posts[:BATCH_LENGTH]
        return is_done

    while not IS_CONTROL and posts and wait_until(try_redactions, 5):
        pass
    remaining_count, is_leader_upgraded = len(posts), upgraded_node.is_leader()
    result = alpha.administrator.run_command("grant", "revoke", bob.grant_id, "--retry-timeout", "20s", check=False)
    for node in released_nodes:
        restart_node(node, BINARY)
    while posts and wait_until(try_redactions, 30):
        pass
    return result.returncode == 0 and not posts, (
        f"the revocation: {summarize_result(result)}; {is_leader_upgraded=}; "
        f"{remaining_count} posts remained before the last upgrades, and {len(posts)} after"
    )


run_case(run_scenario, "the revocation commits between two upgrades, and every redaction after the last")
