"""One request of any person stops all writes, reads and revocations of a station for many seconds.

Mallory creates and closes a realm of her own. She then sends 4,096 redactions that name one absent post
and different authors. The station stores each beside the log, and first reads all stored redactions of
that post, inside its state machine. The time is quadratic, so each further request takes longer.
With `--control` each redaction names another post.
"""

import secrets
import threading
import time

from harness import IS_CONTROL, SigningOrganization, find_leader, run_case

REDACTION_COUNT = 4096
MAX_DURATION_SECONDS = 3


def run_scenario():
    alpha = SigningOrganization("alpha", 3, worker_threads=None)
    alice, mallory = alpha.enrol_person("alice"), alpha.enrol_person("mallory")
    realm, closed_realm = alice.create_realm(), mallory.create_realm("closed")
    mallory.commit_action(closed_realm, closed_realm.id, {"type": "realm.close"})
    redactions = [
        mallory.sign_event(
            closed_realm,
            closed_realm.id,
            {
                "type": "message.redact",
                "author": {"organization": alpha.id, "person": secrets.token_hex(32)},
                "post": secrets.token_hex(32) if IS_CONTROL else "11" * 32,
            },
        )
        for _ in range(REDACTION_COUNT)
    ]
    results = {}

    def measure_command(name, signer, *arguments):
        start = time.monotonic()
        exit_status = signer.run_command(*arguments, check=False).returncode
        results[name] = (time.monotonic() - start, exit_status)

    threading.Thread(target=mallory.submit_batch, args=[redactions, find_leader(alpha.nodes)], daemon=True).start()
    time.sleep(0.5)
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
