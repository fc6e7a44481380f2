"""A complete listing shows the policies of one commit, however many writes follow that commit (TXN-7).

The 30 records take two pages. A proxy only orders another client's writes among the listing's requests. A protected
record is replaced before the second page. Before the next request, 1,200 other records are written, and the protected
one is deleted and created again without a protection. The control leaves out the other records.
"""

import json

from harness import IS_CONTROL, FaultProxy, create_organization, create_realm, run_case, run_cli, run_json

KEY = "approval"


def put_record(value, *options):
    run_cli("record", "put", "project", KEY, value, "--expect", "any", *options, "-c", "alpha")


def put_records(keys, value):
    operations = [{"action": "record.put", "key": key, "value": value, "expect": "any"} for key in keys]
    run_cli("transaction", "project", "--file", "-", "-c", "alpha", input=json.dumps(operations))


def write_before_changes():
    for batch in range(0 if IS_CONTROL else 2):
        put_records([f"other/{batch}/{index}" for index in range(600)], "")
    run_cli("record", "delete", "project", KEY, "--expect", "any", "-c", "alpha")
    put_record("unprotected")


def run_scenario():
    (node,) = create_organization("alpha")
    create_realm("project", "alpha")
    put_records([f"filler/{index:02}" for index in range(29)], "x" * 100_000)
    put_record("protected", "--no-agents")
    run_cli("record", "list", "project", "-c", "alpha")
    pending_writes = {"/records?": lambda: put_record("protected"), "/record-changes?": write_before_changes}

    def write_before_request(path, body):
        for route in [route for route in pending_writes if route in path and "after=" in path]:
            pending_writes.pop(route)()

    proxy = FaultProxy(node, write_before_request)
    listing = run_json("record", "list", "project", "-c", "alpha", "--endpoint", proxy.url)
    assert not pending_writes
    (record,) = [record for record in listing["records"] if record["key"] == KEY]
    value, is_protected = json.dumps(record["value"]), bool(record.get("protection"))
    return is_protected != ("unprotected" in value), f"the value is {value}, and is_protected is {is_protected}"


run_case(run_scenario, "the record has the protection that its listed value had")
