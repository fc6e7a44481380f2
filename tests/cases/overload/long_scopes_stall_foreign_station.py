"""One request of another organization's agent stops all commits of a station for seconds.

The agent's chain has six grants that each list 256 circles with their descendants, and it posts in a
circle of depth 16. Rule V8 tests every item against every ancestor for each event, inside the state
machine. With `--control` the grants list one circle each.
"""

import secrets
import threading
import time

from harness import IS_CONTROL, SigningOrganization, run_case, wait_until

MAX_DURATION_SECONDS = 1


def run_scenario():
    alpha, beta = SigningOrganization("alpha", worker_threads=None), SigningOrganization("beta", worker_threads=None)
    alice, mallory = alpha.enrol_person("alice"), beta.enrol_person("mallory")
    realm = alice.create_realm()
    wait_until(lambda: len(mallory.fetch_json("/v1/organizations")[1]) == 2, 30, "the directory", interval_seconds=0.1)
    deep_realm = mallory.create_realm("deep", alpha)
    mallory.wait_for_commit(deep_realm)
    circle = deep_realm.id
    for depth in range(16):
        circle = mallory.create_circle(deep_realm, f"level{depth}", circle)
    circles = [secrets.token_hex(32) for _ in range(0 if IS_CONTROL else 255)] + [deep_realm.id]
    agent = mallory
    while agent.grant["delegation_depth"] > 0:
        (agent,) = agent.issue_agents(
            1, {"circles": [{"circle": item, "include_descendants": True} for item in circles]}
        )
    requests = [[agent.sign_post(deep_realm, circle, b"") for _ in range(4000)] for _ in range(3)]
    thread = threading.Thread(target=lambda: [agent.submit_batch(events) for events in requests])
    thread.start()
    durations = []
    while thread.is_alive():
        start = time.monotonic()
        alice.commit_batch([alice.sign_post(realm, realm.id, b"hello")])
        durations.append(round(time.monotonic() - start, 2))
        time.sleep(0.02)
    longest_durations = sorted(durations)[-3:]
    return longest_durations[
        0
    ] < MAX_DURATION_SECONDS, f"during 3 requests, the slowest posts in another realm took {longest_durations} s"


run_case(run_scenario, f"posts in another realm commit within {MAX_DURATION_SECONDS} s")
