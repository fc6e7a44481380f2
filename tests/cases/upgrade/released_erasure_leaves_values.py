"""The released command's `record erase` must erase every value of a record in a closed realm.

Promise: storage.md: `record erase` redacts all earlier values.
Trigger: the command of 6391ee76 erases more values than its first request holds. The node answers each redaction with
`unknown`, so the command repeats that request until its retry timeout, and never sends the other redactions. The
control uses this build's command.
"""

from harness import BINARY, BINARY_6391EE76, IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json
from harness.scenarios.lost_station import commit_operations

VALUE_COUNT = 1000


def run_scenario():
    Organization("alpha")
    realm = create_realm("project", "alpha")
    put = {"action": "record.put", "key": "address", "value": "private", "expect": "any"}
    commit_operations(realm, [put] * VALUE_COUNT, "alpha")
    run_cli("realm", "close", realm, "-c", "alpha")
    binary = BINARY if IS_CONTROL else BINARY_6391EE76
    status = run_cli("record", "erase", realm, "address", "-c", "alpha", binary=binary, check=False).returncode
    events = run_json("events", realm, "--action", "record.put", "--limit", VALUE_COUNT, "-c", "alpha")["events"]
    assert len(events) == VALUE_COUNT
    readable_count = sum(event["content"] is not None for event in events)
    return (status, readable_count) == (0, 0), f"the status is {status}, and {readable_count} values are readable"


run_case(run_scenario, "the status is 0, and no value is readable")
