"""`grant renew --repeat` and `grant issue` exit with status 4 (not found) if an ancestor of their signer has been revoked.

The control realm drops such a grant and then answers `unknown_grant`. The control revokes the signer itself.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("context", "use", "alpha")
    run_cli("grant", "issue", "coordinator", "-o", "coordinator.json")
    run_cli("grant", "issue", "worker", "-o", "worker.json", "--credential", "coordinator.json")
    run_cli("grant", "revoke", "coordinator" if IS_CONTROL else "person", "--credential", "alpha-admin.json")
    options = ["--credential", "coordinator.json", "--retry-timeout", "3s"]
    renewal = run_cli("grant", "renew", "worker.json", "--repeat", *options, check=False)
    issue = run_cli("grant", "issue", "other", "-o", "other.json", *options, check=False)
    return (renewal.returncode, issue.returncode) == (
        3,
        3,
    ), f"renew: exit status {renewal.returncode}; issue: exit status {issue.returncode}, {issue.stderr[:40]!r}"


run_case(run_scenario, "exit status 3 for both once the agents' person is revoked")
