"""`grant issue` and `grant revoke` exit with status 6 ("try again") although their control event has committed.

The responses are lost until the retry timeout. The repeated `grant issue` then creates a second agent of that name,
and `grant revoke NAME` fails as ambiguous.
"""

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, run_json


def count_grants(name):
    return sum(grant["name"] == name for grant in run_json("grant", "list")["grants"])


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("context", "use", "alpha")
    run_cli("grant", "issue", "old", "-o", "old.json")
    proxy = FaultProxy(
        node, lambda path, body: "drop_response" if path == "/v1/control/events" and not IS_CONTROL else None
    )
    options = ["--endpoint", proxy.url, "--retry-timeout", "2s"]
    issue_status = run_cli("grant", "issue", "worker", "-o", "worker.json", *options, check=False).returncode
    is_issued = count_grants("worker") == 1
    revoke_status = run_cli("grant", "revoke", "old", *options, check=False).returncode
    is_revoked = count_grants("old") == 0
    description = (
        f"grant issue: exit status {issue_status}, committed: {is_issued}; "
        f"grant revoke: exit status {revoke_status}, committed: {is_revoked}"
    )
    if issue_status == 6:
        run_cli("grant", "issue", "worker", "-o", "worker.json")
        result = run_cli("grant", "revoke", "worker", check=False)
        description += f"; after repeating the first, `grant revoke worker` exits with status {result.returncode} and {count_grants('worker')} agents stay live"
    return (not is_issued or issue_status in (0, 7)) and (not is_revoked or revoke_status in (0, 7)), description


run_case(run_scenario, "a write that has committed exits with status 0 or 7")
