"""What the fixture `transactions_6391ee76` and its case share."""

import json
from pathlib import Path

from harness import run_cli
from harness.scenarios.reports_support import Provider, build_claims

PAYMENT = [
    {"action": "record.put", "key": "account/a", "value": "90", "expect": "any"},
    {"action": "record.put", "key": "account/b", "value": "10", "expect": "any"},
    {"action": "message.post", "text": "paid"},
]


def submit_payment(realm):
    """Return the output of a transaction with an idempotency key."""
    Path("payment.json").write_text(json.dumps(PAYMENT))
    options = ["--file", "payment.json", "--idempotency-key", "payment-1", "--json", "-c", "alpha"]
    return json.loads(run_cli("transaction", realm, *options).stdout)


def set_provider_user(provider: Provider, name, unix_seconds):
    """Make `provider` sign `name` in at an access server whose clock is near `unix_seconds`."""
    provider.claims = build_claims(name, iat=unix_seconds, exp=unix_seconds + 1800)
