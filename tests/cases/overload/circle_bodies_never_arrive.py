"""An organization that joins a circle never gets its earlier bodies if a response of 2 MiB needs more than 4 s.

The link has 4 Mbit/s and no fault. The circle holds 30 posts of 100 KiB, which need 6 s on that link.
The control adds the member to the realm and the circle together, so that the same bodies come in history pages.
"""

import secrets
import time

from harness import IS_CONTROL, create_linked_organizations, run_case

BYTES_PER_SECOND = 4_000_000 // 8
POST_COUNT = 30
OBSERVATION_SECONDS = 90


def run_scenario():
    link, alice, bob = create_linked_organizations()
    link.bytes_per_second = BYTES_PER_SECOND
    realm = alice.create_realm()
    circle = alice.create_circle(realm, "documents")
    for _ in range(POST_COUNT):
        alice.commit_batch([alice.sign_post(realm, circle, secrets.token_hex(50 << 10).encode())])
    additions = [
        alice.sign_event(realm, target, {"type": "member.add", "member": bob.identity, "role": "writer"})
        for target in (realm.id, circle)
    ]
    if not IS_CONTROL:
        alice.commit_batch([additions.pop(0)])
        bob.wait_for_commit(realm)
    alice.commit_batch(additions)
    start_time, post_count, after, result = time.monotonic(), 0, None, None
    while post_count < POST_COUNT and time.monotonic() - start_time < OBSERVATION_SECONDS:
        status, page = bob.fetch_json(
            f"/v1/realms/{realm.id}/events", circle=circle, after=after, min_commit=realm.basis["commit_number"]
        )
        result = page.get("code", "a page")
        if status == 200:
            after = page["cursor"]
            post_count += sum(
                event["action"]["type"] == "message.post" and event["body_status"] == "available"
                for event in page["events"]
            )
        time.sleep(0.2)
    seconds, received_mb = time.monotonic() - start_time, link.received_bytes[bob.organization.nodes[0]] / 1e6
    return post_count == POST_COUNT, (
        f"after {seconds:.1f} s the new member has read {post_count} of {POST_COUNT} posts, the last "
        f"read gave {result}, and its node has received {received_mb:.1f} MB"
    )


run_case(run_scenario, f"the new member reads the circle's 3.1 MB of posts within {OBSERVATION_SECONDS} s")
