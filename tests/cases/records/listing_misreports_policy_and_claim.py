"""A complete listing shows the policies and claims of one commit, in a realm with transactions (TXN-7).

The 30 records take two pages. A proxy only orders another client's writes among the listing's requests.
1. A record that is protected since its creation is replaced before the second page, and again before the next request.
2. Before the second page, a task of the first page is claimed, and then one of the second.
The control makes all writes before the listing.
"""

import json

from harness import IS_CONTROL, FaultProxy, create_organization, create_realm, run_cli, run_comparison_case, run_json

PROTECTED_KEY, FIRST_TASK_KEY, SECOND_TASK_KEY = "approval", "a-task/1", "z-task/1"


def put_protected_record(value, *options):
    run_cli("record", "put", "project", PROTECTED_KEY, value, "--expect", "any", *options, "-c", "alpha")


def write_before_second_page():
    put_protected_record("second")
    for key in (FIRST_TASK_KEY, SECOND_TASK_KEY):
        run_cli("task", "claim-next", "project", "--prefix", key, "--hold", "1h", "-c", "alpha")


def run_scenario():
    (node,) = create_organization("alpha")
    create_realm("project", "alpha")
    values = {FIRST_TASK_KEY: "1", SECOND_TASK_KEY: "2"} | {f"filler/{index:02}": "x" * 100_000 for index in range(27)}
    operations = [{"action": "record.put", "key": key, "value": text, "expect": "any"} for key, text in values.items()]
    run_cli("transaction", "project", "--file", "-", "-c", "alpha", input=json.dumps(operations))
    put_protected_record("first", "--no-agents")
    run_cli("record", "list", "project", "-c", "alpha")
    pending_writes = {"/records?": write_before_second_page, "/record-changes?": lambda: put_protected_record("third")}

    def write_before_request(path, body):
        for route in [route for route in pending_writes if route in path and "after=" in path]:
            pending_writes.pop(route)()

    while IS_CONTROL and pending_writes:
        pending_writes.pop(next(iter(pending_writes)))()
    proxy = FaultProxy(node, write_before_request)
    listing = run_json("record", "list", "project", "-c", "alpha", "--endpoint", proxy.url)
    records = {record["key"]: record for record in listing["records"]}
    assert not pending_writes and len(records) == 30
    is_held = {key: bool(records[key].get("hold")) for key in (FIRST_TASK_KEY, SECOND_TASK_KEY)}
    actual = {
        "is_protected": bool(records[PROTECTED_KEY].get("protection")),
        "has_claims_of_one_commit": is_held[FIRST_TASK_KEY] or not is_held[SECOND_TASK_KEY],
    }
    return {"is_protected": True, "has_claims_of_one_commit": True}, actual


run_comparison_case(run_scenario)
