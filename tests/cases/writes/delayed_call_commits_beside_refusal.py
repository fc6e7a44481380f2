"""An earlier call under a key must not commit in the proposal that refuses its repetition.

Promise: transactions.md: "Once the realm's rules have refused the repetition ... no earlier call under that key can
commit". One request carries the repetition, the holder's release and the delayed first call, so that they share a
proposal. The control sends them one after the other.
"""

import json
import time
from pathlib import Path

from harness import IS_CONTROL, FaultProxy, SigningOrganization, run_case, run_cli
from harness.scenarios.key_fences import create_keyed_writer


def run_scenario():
    alpha = SigningOrganization("alpha")
    alice, holder = alpha.enrol_person("alice"), alpha.enrol_person("holder")
    realm = alice.create_realm()
    writer = create_keyed_writer(alice, realm)
    alice.add_member(realm, realm.id, holder)
    holder.commit_batch([holder.sign_put(realm, realm.id, "key", b"open", hold_until=int(time.time() + 600) * 1000)])
    operations = [{"action": "record.put", "key": "key", "value": "paid", "expect": "any"}]
    Path("operations.json").write_text(json.dumps(operations))
    calls = []

    def capture_request(path, body):
        if path != "/v1/batch":
            return None
        calls.append(body)
        return "delay_request"

    def sign_call():
        """Return the submission of a new command that shares no file with the earlier ones."""
        proxy = FaultProxy(alpha.nodes[0], capture_request)
        options = ["--idempotency-key", "payment", "--credential", alice.path, "--endpoint", proxy.url]
        run_cli("transaction", realm.id, "--file", "operations.json", *options, "--retry-timeout", "0s", check=False)
        for path in Path().glob("**/unresolved-transactions/*"):
            path.unlink()
        return calls[-1][4:]

    first_call, repetition = sign_call(), sign_call()
    assert first_call != repetition
    submissions = [repetition, holder.sign_put(realm, realm.id, "key", b"open")["bytes"], first_call]
    requests = [[submission] for submission in submissions] if IS_CONTROL else [submissions]
    repeated, _, first = (outcome for request in requests for outcome in writer.settle_batch(request))
    return not (repeated.code == "record_held" and first.status == "committed"), (
        f"the repetition is {repeated.status} with {repeated.code}, and the first call is {first.status}"
    )


run_case(run_scenario, "the first call does not commit if the repetition gets record_held")
