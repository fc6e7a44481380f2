"""One writer's request makes a circle's events permanently unreadable on a member's node.

A writer sends `[record.put, message.redact of that put]` in one request, and later overwrites the
record. A member that applies these commits in one run, by joining or catching up, erases the first
value. After a plain restart it replays them one by one and finds the value not redacted, but its bytes
are zeroed. The body then counts as in transit and is never fetched, so pages and streams stop there.
With `--control` the writer redacts the first value after overwriting it.
"""

import contextlib
import json
import secrets

from harness import IS_CONTROL, SigningOrganization, WaitTimeoutError, run_case, wait_until

FIRST_VALUE = b"first-value-" + secrets.token_hex(16).encode()


def has_first_value(node):
    paths = [path for path in (node.directory / "data").rglob("*") if path.is_file()]
    with contextlib.suppress(FileNotFoundError):
        return any(FIRST_VALUE in path.read_bytes() for path in paths)
    return True


def run_scenario():
    alpha, beta = SigningOrganization("alpha", worker_threads=None), SigningOrganization("beta", worker_threads=None)
    alice, walter, bob = alpha.enrol_person("alice"), alpha.enrol_person("walter"), beta.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, walter, "writer")
    put = walter.sign_put(realm, realm.id, "key", FIRST_VALUE)
    if IS_CONTROL:
        walter.commit_batch([put])
    else:
        results = walter.submit_batch([put, walter.sign_redaction(put)])
        print("put and redaction:", [result["code"] or result["status"] for result in results])
    walter.commit_batch([walter.sign_put(realm, realm.id, "key", b"second value")])
    if IS_CONTROL:
        walter.commit_batch([walter.sign_redaction(put)])
    alice.commit_batch([alice.sign_post(realm, realm.id, b"a later message")])
    alice.add_member(realm, realm.id, bob)
    expected_count = len(alice.list_events(realm))
    print("events at beta before the restart:", len(bob.list_events(realm)))

    node = beta.nodes[0]
    with contextlib.suppress(WaitTimeoutError):
        wait_until(lambda: not has_first_value(node), 25, "the erasure of the first value", interval_seconds=0.1)
    failures = []
    for restart_number in (1, 2):
        node.stop_server()
        node.start_server()
        node.wait_until_ready(60)
        result = bob.run_command("events", realm.id, "--json", "--retry-timeout", "20s", check=False)
        if result.returncode or len(json.loads(result.stdout)["events"]) != expected_count:
            failures.append(
                f"after restart {restart_number}, `events` exited with status {result.returncode}: {result.stderr.strip()}"
            )
    if failures:
        status = bob.fetch_json(f"/v1/realms/{realm.id}/events/{put['id']}")[1]["event"]["body_status"]
        failures.append(
            f"the put's body_status is {status}; `doctor` exits with status {node.run_command('doctor', check=False).returncode}"
        )
    return not failures, "; ".join(failures) or f"{expected_count} events after each restart"


run_case(run_scenario, "beta lists all events of the realm after each restart")
