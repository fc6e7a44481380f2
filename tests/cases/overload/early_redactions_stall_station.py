"""A writer makes one small post stop the whole station, for a time that she chooses.

She signs a post, commits many redactions of it, and then submits it. The station carries out every
one of those redactions in the post's commit, inside its state machine.
With `--control` the redactions name another post.
"""

import threading
import time

from harness import IS_CONTROL, SigningOrganization, run_case

REDACTION_COUNT = 64 * 4096
MAX_DURATION_SECONDS = 1.5


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    alice, mallory = alpha.enrol_person("alice"), alpha.enrol_person("mallory")
    realm, other_realm = alice.create_realm(), mallory.create_realm("other")
    post, other_post = (mallory.sign_post(other_realm, other_realm.id, b"hello") for _ in range(2))
    for _ in range(REDACTION_COUNT // 4096):
        mallory.commit_batch([mallory.sign_redaction(other_post if IS_CONTROL else post) for _ in range(4096)])
    threading.Thread(target=mallory.submit_batch, args=[[post]], daemon=True).start()
    time.sleep(0.2)
    start = time.monotonic()
    alice.commit_batch([alice.sign_post(realm, realm.id, b"hello")])
    duration = time.monotonic() - start
    return (
        duration < MAX_DURATION_SECONDS,
        f"after {REDACTION_COUNT} redactions, a post in another realm took {duration:.2f} s",
    )


run_case(run_scenario, f"a post in another realm commits within {MAX_DURATION_SECONDS} s")
