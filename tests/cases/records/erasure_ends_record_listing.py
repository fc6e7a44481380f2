"""`record list --after NEXT` fails once the last record of the page has been replaced and its earlier value erased.

The record still exists under the same key. In the control the value is replaced but not erased.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, summarize_result

EXPECTED = "the second page lists key-2 and key-3"


def run_scenario():
    Organization("alpha")
    run_cli("context", "use", "alpha")
    create_realm("project", "alpha")
    for index in range(4):
        run_cli("record", "put", "project", f"key-{index}", "old")
    token = run_json("record", "list", "project", "--limit", 2)["next"]
    run_cli("record", "put", "project", "key-1", "new", "--expect", "any")
    if not IS_CONTROL:
        run_cli("record", "erase", "project", "key-1")
    result = run_cli("record", "list", "project", "--after", token, check=False)
    return "key-2" in result.stdout and "key-3" in result.stdout, summarize_result(result)


run_case(run_scenario, EXPECTED)
