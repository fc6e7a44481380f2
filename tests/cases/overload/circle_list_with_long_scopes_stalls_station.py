"""One `GET .../circles` per node stops all writes, reads and revocations of a station for over 30 s.

Mallory's own realm has 4,096 circles, 16 deep. Her agent's chain has six grants that each list 256
circles with their descendants. The node tests every item of every grant against every ancestor, for each
circle and permission, while it holds the realm's lock. Her next post makes the state machine wait for
that lock. With `--control` the grants list one circle each.
"""

import secrets
import threading
import time

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.wire import protocol
from harness.wire.protocol import ZERO_HASH

MAX_DURATION_SECONDS = 3


def run_scenario():
    alpha = SigningOrganization("alpha", 3, worker_threads=None)
    alice, mallory = alpha.enrol_person("alice"), alpha.enrol_person("mallory")
    realm, large_realm = alice.create_realm(), mallory.create_realm("large")
    parent = large_realm.id
    for depth in range(15):
        parent = mallory.create_circle(large_realm, f"level{depth}", parent)
    mallory.commit_batch(
        [
            mallory.sign_event(
                large_realm,
                parent,
                {"type": "circle.create"},
                protocol.CIRCLE_DESCRIPTOR.encode({"secret": ZERO_HASH, "name": f"leaf{index}"}),
            )
            for index in range(4080)
        ]
    )

    def build_scope(last_circle):
        circles = [secrets.token_hex(32) for _ in range(0 if IS_CONTROL else 255)] + [last_circle]
        return {"circles": [{"circle": circle, "include_descendants": True} for circle in circles]}

    (agent,) = mallory.issue_agents(1, build_scope(secrets.token_hex(32)))
    while agent.grant["delegation_depth"] > 0:
        (agent,) = agent.issue_agents(1, build_scope(large_realm.id))
    results = {}

    def measure_command(name, signer, *arguments):
        start = time.monotonic()
        exit_status = signer.run_command(*arguments, check=False).returncode
        results[name] = (time.monotonic() - start, exit_status)

    for node in alpha.nodes:
        threading.Thread(
            target=agent.fetch_json, args=[f"/v1/realms/{large_realm.id}/circles", None, node], daemon=True
        ).start()
    time.sleep(0.2)
    threading.Thread(
        target=mallory.submit_batch, args=[[mallory.sign_post(large_realm, large_realm.id, b"x")]], daemon=True
    ).start()
    time.sleep(0.2)
    threads = [
        threading.Thread(target=measure_command, args=arguments)
        for arguments in [
            ("a post in another realm", alice, "post", realm.id, "hello"),
            ("a read of another realm", alice, "events", realm.id),
            ("the revocation of Mallory", alpha.administrator, "grant", "revoke", mallory.grant_id),
        ]
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return (
        all(duration < MAX_DURATION_SECONDS and exit_status == 0 for duration, exit_status in results.values()),
        "; ".join(
            f"{name} took {duration:.1f} s (exit status {exit_status})"
            for name, (duration, exit_status) in results.items()
        ),
    )


run_case(run_scenario, f"a post, a read and a revocation each succeed within {MAX_DURATION_SECONDS} s")
