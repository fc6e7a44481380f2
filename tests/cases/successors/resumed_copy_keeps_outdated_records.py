"""`realm continue --allow-differences` copies the present state of a changed circle (docs/successors.md).

The old station returns during the copy and commits a transaction, which moves an amount from one record to a new one.
The command fails and names `--allow-differences`. With it, the successor must have the old realm's present records.
In the control the transaction commits before the first record is copied.
"""

from harness import IS_CONTROL, FaultProxy, run_cli, run_comparison_case
from harness.scenarios.lost_station import Project, commit_operations, read_values

OPERATIONS = [
    {"action": "record.put", "key": "payer", "value": "0", "expect": "any"},
    {"action": "record.put", "key": "payee", "value": "100", "expect": "absent"},
    {"action": "record.delete", "key": "invoice", "expect": "any"},
]


def run_scenario():
    project = Project()
    run_cli("record", "put", "project", "payer", "100", "-c", "alpha")
    run_cli("record", "put", "project", "invoice", "unpaid", "-c", "alpha")
    commit_operations("project", [{"action": "record.put", "key": "payer", "value": "100"}], "alpha")
    project.stop_station()
    transactions = []

    def commit_during_copy(path, body):
        is_due = "/record-states" in path if IS_CONTROL else b"unpaid" in body
        if is_due and not transactions:
            project.alpha.start_servers()
            transactions.append(commit_operations(project.realm, OPERATIONS, "alpha"))
            project.wait_for_members()

    proxy = FaultProxy(project.beta.nodes[0], commit_during_copy)
    result = run_cli("realm", "continue", "project", "-c", "beta", "--endpoint", proxy.url, check=False)
    assert transactions
    if result.returncode:
        assert "--allow-differences" in result.stderr, result.stderr
        project.continue_realm("--allow-differences")
    return {"payee": "100", "payer": "0"}, read_values("project", "beta")


run_comparison_case(run_scenario)
