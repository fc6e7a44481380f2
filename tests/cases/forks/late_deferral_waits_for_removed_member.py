"""A realm opens while an organization is down that its lost commits, which no recovery has abandoned, have removed.

A complete recovery gives the realm a generation, and the backup follows it. The second recovery has a higher `--counter`,
as README.md advises, and beta reports after the skip. `--control` uses the next counter.
With `--rotate` a key rotation while beta is down replaces the higher counter.
"""

import json
import sys

from harness import (
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    wait_until,
)


def run_scenario():
    (node,), (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha", "beta", "gamma")
    node.run_command("station", "backup", "first.backup")
    beta.stop_server()
    gamma.stop_server()
    run_cli("post", realm, "lost in the first recovery", "-c", "alpha")
    restore_backup(node, "first.backup")
    beta.start_server()
    gamma.start_server()
    recover_station(node, "alpha", counter=1)
    node.run_command("station", "backup", "second.backup")
    gamma.stop_server()
    run_cli("realm", "remove-organization", realm, "gamma", "-c", "alpha")
    event_id = json.loads(retry_cli("post", realm, "confirmed", "-c", "beta", "--json").stdout)["event_id"]
    assert read_body_status(realm, event_id, "beta") == "available"
    beta.stop_server()
    if "--rotate" in sys.argv:
        node.run_command("station", "install-key", certify_key(node, "alpha"))
    restore_backup(node, "second.backup")
    retry_cli("station", "request-key", "--output", "request.json", "--config", node.directory)
    options = ["--root-key", "alpha-keys/root.key", "--output", "key.json"]
    options += [] if IS_CONTROL or "--rotate" in sys.argv else ["--counter", 3]
    run_cli("station", "certify", "request.json", *options)
    command = build_recover_arguments("key.json", "--wait", 1, "--skip-unreachable")
    retry_cli(*command, "--config", node.directory)
    beta.start_server()
    results = []

    def reopen_realm():
        results.append(node.run_command(*command, "--reopen", realm, check=False))
        return results[-1].returncode == 0

    wait_until(reopen_realm, 25, interval_seconds=1)
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "available", f"--reopen: {summarize_result(results[-1], 500)}; the post: {body_status}"


run_case(run_scenario, "the realm opens, because all its present members have reported")
