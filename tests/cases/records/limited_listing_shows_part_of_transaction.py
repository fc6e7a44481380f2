"""A page of `record list` with `--limit` or `--after` must not show a transaction in part.

There are 1,500 accounts, so such a page joins two pages of the node. Before each request for records, a transaction
moves 10 between two accounts of different pages. The control makes no payment.
"""

import itertools
import json
from urllib.parse import urlsplit

from harness import IS_CONTROL, FaultProxy, create_organization, create_realm, run_cli, run_comparison_case, run_json

KEYS = [f"account/{index:04}" for index in range(1500)]
PAYER, PAYEE = KEYS[10], KEYS[1200]


def write_balances(balances):
    operations = [
        {"action": "record.put", "key": key, "value": str(value), "expect": "any"} for key, value in balances.items()
    ]
    run_cli("transaction", "project", "--file", "-", "-c", "alpha", input=json.dumps(operations))


def run_scenario():
    (node,) = create_organization("alpha")
    create_realm("project", "alpha")
    for start in range(0, len(KEYS), 750):
        write_balances(dict.fromkeys(KEYS[start : start + 750], 100))
    token = run_json("record", "list", "project", "--limit", 1, "-c", "alpha")["next"]
    amounts = itertools.count(10, 10)

    def pay_before_listing(path, body):
        if urlsplit(path).path.endswith("/records") and not IS_CONTROL:
            amount = next(amounts)
            write_balances({PAYER: 100 - amount, PAYEE: 100 + amount})

    def list_balances(*options):
        page = run_json("record", "list", "project", *options, "-c", "alpha", "--endpoint", proxy.url)
        return {record["key"]: int(record["value"]["text"]) for record in page["records"]}, page["next"]

    proxy = FaultProxy(node, pay_before_listing)
    first, _ = list_balances("--limit", 1400)
    later, later_token = list_balances("--after", token)
    actual = {
        "first page": (list(first) == KEYS[:1400], first[PAYER] + first[PAYEE]),
        "later page is whole": later[PAYER] + later[PAYEE] == 200 if PAYEE in later else later_token is not None,
    }
    return {"first page": (True, 200), "later page is whole": True}, actual


run_comparison_case(run_scenario)
