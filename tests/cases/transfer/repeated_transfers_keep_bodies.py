"""A realm moves nine times between three stations without a pause, while its owner posts and redacts privately.

Each transfer must commit, each post must be in the log once, and the last station must lack only the redacted bodies.
"""

from harness import (
    count_body_statuses,
    create_organization,
    create_realm,
    run_cli,
    run_comparison_case,
    run_json,
    transfer_realm,
)
from harness.scenarios.slow_transfer import Writer


def run_scenario():
    nodes = {name: create_organization(name)[0] for name in ("alpha", "beta", "gamma")}
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    writers = [Writer("project/private", "alpha"), Writer(realm, "gamma")]
    targets = ["beta", "alpha", "beta", "gamma", "beta", "gamma", "alpha", "gamma", "beta"]
    for name in targets:
        event_id = run_json("post", "project/private", "redacted", "-c", "alpha")["event_id"]
        transfer_realm(realm, nodes[name], "alpha")
        run_cli("message", "redact", "project/private", event_id, "-c", "alpha")
    for writer in writers:
        writer.stop_posting()
    options = ["--realm", realm, "--bodies", "-o", "realm.audit", "--config", nodes["beta"].directory]
    absent_count = run_json("audit", "export", *options)["omitted_body_count"]
    statuses = count_body_statuses("project/private", "alpha")
    expected = {"available": len(writers[0].event_ids), "redacted": len(targets)}
    return (expected, len(targets), True, True), (statuses, absent_count, *map(Writer.is_log_correct, writers))


run_comparison_case(run_scenario)
