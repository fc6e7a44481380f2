"""The refused transactions of one person must not expire the keyed transaction of another.

Promise: transactions.md, "Idempotency keys": a key belongs to one person or agent. Before each request of alice, a proxy
lets a reader of her organization send 4,096 transactions under keys of his own. In the control they have no key.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, FaultProxy, SigningOrganization, run_cli, run_comparison_case
from harness.scenarios.key_fences import create_keyed_writer, sign_refused_deletions


def run_scenario():
    alpha = SigningOrganization("alpha")
    alice, bob = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    realm = alice.create_realm()
    create_keyed_writer(alice, realm)
    alice.add_member(realm, realm.id, bob, "reader")
    writer, codes = create_keyed_writer(bob, realm), set()
    deletions = sign_refused_deletions(writer, 4096, is_keyed=not IS_CONTROL)

    def send_deletions(path, _body):
        if path == "/v1/batch":
            codes.update(outcome.code for outcome in writer.settle_batch(deletions))

    proxy = FaultProxy(alpha.nodes[0], send_deletions)
    Path("operations.json").write_text(json.dumps([{"action": "message.post", "text": "order"}]))
    options = ["--idempotency-key", "order", "--credential", alice.path, "--endpoint", proxy.url, "--json"]
    result = run_cli("transaction", realm.id, "--file", "operations.json", *options, check=False)
    return ({"insufficient_role"}, 0, ""), (codes, result.returncode, result.stderr)


run_comparison_case(run_scenario)
