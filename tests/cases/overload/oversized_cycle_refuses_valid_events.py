"""After a short stall, a busy station refuses valid events with the permanent error `request_too_large`.

Alpha has three nodes and governs a realm, and every link has a delay of 10 ms. Clients of beta send small posts all the
time. In each round alpha's followers pause for 0.4 s, while its clients send 80 requests with one post of 300 KiB each.
Half of these are new, and half repeat a post that has a receipt. The control has no clients of beta.
"""

import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, PROGRAM_DIRECTORY, SigningOrganization, find_leader, run_case, start_process

DELAY_SECONDS = 0.01
STALL_SECONDS = 0.4
ROUND_COUNT = 10
REQUEST_COUNT = 80
CONTENT = os.urandom(300 << 10)


def start_proxy(node):
    arguments = [PROGRAM_DIRECTORY / "delay_proxy.py", node.peer_port, node.move_peer_listener(), DELAY_SECONDS]
    start_process([sys.executable, *arguments], "proxy.log")


def run_scenario():
    alpha, beta = (
        SigningOrganization("alpha", 3, prepare_node=start_proxy, worker_threads=4),
        SigningOrganization("beta", prepare_node=start_proxy),
    )
    alice, bob = alpha.enrol_person("alice"), beta.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    bob.wait_for_commit(realm)
    leader, has_ended, futures = find_leader(alpha.nodes), threading.Event(), []
    followers = [node for node in alpha.nodes if node is not leader]
    committed_posts = [alice.sign_post(realm, realm.id, CONTENT) for _ in range(REQUEST_COUNT // 2)]
    for post in committed_posts:
        alice.commit_batch([post], leader)

    def send_small_posts():
        while not (has_ended.wait(0.004) or IS_CONTROL):
            futures.append(
                executor.submit(bob.submit_batch, [bob.sign_post(realm, realm.id, b"hello") for _ in range(4)])
            )

    with ThreadPoolExecutor(600) as executor:
        executor.submit(send_small_posts)
        for _ in range(ROUND_COUNT):
            posts = [
                post for repeated in committed_posts for post in (repeated, alice.sign_post(realm, realm.id, CONTENT))
            ]
            time.sleep(0.7)
            for follower in followers:
                follower.process.send_signal(signal.SIGSTOP)
            end_time = time.monotonic() + STALL_SECONDS
            for post in posts:
                futures.append(executor.submit(alice.submit_batch, [post], leader))
                time.sleep(0.003)
            time.sleep(max(0, end_time - time.monotonic()))
            for follower in followers:
                follower.process.send_signal(signal.SIGCONT)
        has_ended.set()
        time.sleep(0.1)
    results = [result for future in futures for result in future.result()]
    refusals = [result for result in results if result["status"] == "refused"]
    committed_ids = {post["id"] for post in committed_posts}
    repeated_count = sum(result["id"] in committed_ids for result in refusals)
    reason = "".join(f"; for example {result['code']}: {result['message']}" for result in refusals[:1])
    return (
        not refusals,
        f"{len(refusals)} of {len(results)} valid posts are refused, of which {repeated_count} already had a receipt{reason}",
    )


run_case(run_scenario, "no valid post is refused, and a repeated one gets its receipt or a retryable error")
