"""An outage of under 8 s must delay no write after it has ended (federation.md, "The backlog of an outage").

Four stations restart, and are down for 5 s. The posts that alpha's client sends to them meanwhile get `unknown`, and are
not repeated. alpha counts the outage as running until its next write to each station, 20 s later, and then limits the
rate from a random time on. In the control, the client sends one post to each station right after the restart.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SigningOrganization, run_case, start_servers, stop_servers
from harness.scenarios.stress_support import BulkWriter

STATION_NAMES = ["beta", "gamma", "delta", "epsilon"]
FAILED_POST_COUNT, IDLE_SECONDS, MAX_COMMIT_SECONDS = 300, 20, 1.5


def create_writer(alice, station):
    owner = station.enrol_person("owner")
    realm = owner.create_realm()
    owner.add_member(realm, realm.id, alice)
    alice.wait_for_commit(realm)
    writer = BulkWriter(alice, realm, alice.organization.nodes)
    writer.commit_batch(writer.sign_events([writer.build_post(b"before")]))
    return writer


def submit_posts(writer, count):
    return writer.submit_batch(writer.sign_events([writer.build_post(b"post")] * count))[0]


def measure_slowest_post(writer):
    """Return the longest time to commit one of three consecutive posts, and the reasons for their retries."""
    max_seconds, messages = 0, set()
    for _ in range(3):
        start_time, posts = time.monotonic(), writer.sign_events([writer.build_post(b"after")])
        while (outcome := writer.submit_batch(posts)[0]).status == "unknown" and time.monotonic() < start_time + 30:
            messages.add(outcome.message.split(" ", 2)[-1])
            time.sleep(0.05)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    return max_seconds, messages


def run_scenario():
    alice = SigningOrganization("alpha").enrol_person("alice")
    stations = [SigningOrganization(name) for name in STATION_NAMES]
    writers, nodes = [create_writer(alice, station) for station in stations], [item.nodes[0] for item in stations]
    with ThreadPoolExecutor(len(writers)) as pool:
        stop_servers(nodes, signal.SIGKILL)
        outcomes = list(pool.map(lambda writer: submit_posts(writer, FAILED_POST_COUNT), writers))
        if any(outcome.code != "station_unavailable" for outcome in outcomes):
            raise RuntimeError(f"expected station_unavailable during the outage, got {outcomes}")
        time.sleep(0.5)
        start_servers(nodes)
        if IS_CONTROL:
            list(pool.map(measure_slowest_post, writers))
        time.sleep(IDLE_SECONDS)
        durations, messages = zip(*pool.map(measure_slowest_post, writers))
    return max(durations) <= MAX_COMMIT_SECONDS, (
        f"the slowest posts took {[round(item, 2) for item in durations]} s, with retries for {set().union(*messages)}"
    )


run_case(run_scenario, f"{IDLE_SECONDS} s after the outage, each post commits within {MAX_COMMIT_SECONDS} s")
