"""`realm continue --allow-differences` copies one state of a circle, with all of a transaction or none.

The old station returns, and commits a transaction between two pages of the listing of 1,500 records. In the control it
commits before the first page.
"""

import collections

from harness import IS_CONTROL, FaultProxy, run_comparison_case, run_json
from harness.scenarios.lost_station import Project, commit_operations, read_values

RECORD_COUNT = 1_500
CHANGED_KEYS = [str(index) for index in range(500)]


def put_values(realm, keys, value):
    puts = [{"action": "record.put", "key": str(key), "value": value, "expect": "any"} for key in keys]
    return commit_operations(realm, puts, "alpha")


def run_scenario():
    project, transactions = Project(), []
    for start in range(0, RECORD_COUNT, 500):
        put_values(project.realm, range(start, start + 500), "before")
    project.stop_station()

    def commit_during_listing(path, _):
        if "/record-states" in path and (IS_CONTROL or "after=" in path) and not transactions:
            project.alpha.start_servers()
            transactions.append(put_values(project.realm, CHANGED_KEYS, "after"))
            project.wait_for_members()

    proxy = FaultProxy(project.beta.nodes[0], commit_during_listing)
    run_json("realm", "continue", "project", "--allow-differences", "-c", "beta", "--endpoint", proxy.url)
    assert transactions
    values = read_values("project", "beta")
    counts = collections.Counter(values[key] for key in CHANGED_KEYS)
    return {"before" if "after" not in counts else "after": len(CHANGED_KEYS)}, dict(counts)


run_comparison_case(run_scenario)
