"""A skip must not let a revoked key work again if a reachable member holds a commit that proves the revocation.

Beta has that commit from gamma, a member that is down in the recovery. The key has a higher `--counter`, which must
not defer the commit. `--control` uses the next counter.
"""

import os
import shutil

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    read_body_status,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    run_recovery,
    summarize_result,
    wait_until,
)


def run_scenario():
    (node,), (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha", "beta", "gamma")
    add_person("carol", "alpha", [node])
    run_cli("context", "add", "admin", "--credential", "alpha-admin.json", "--endpoint", node.url)
    node.run_command("station", "backup", "alpha.backup")
    shutil.copytree(node.directory / "identity", "alpha-identity")
    beta.stop_server()
    run_cli("grant", "revoke", "carol", "-c", "admin")
    event_id = run_json("post", realm, "after the revocation", "-c", "alpha")["event_id"]
    assert read_body_status(realm, event_id, "gamma") == "available"
    node.kill_server()
    beta.start_server()
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 60, "beta serves the post")
    gamma.stop_server()

    shutil.rmtree(node.directory / "identity")
    os.rename("alpha-identity", node.directory / "identity")
    restore_backup(node, "alpha.backup")
    retry_cli("station", "request-key", "--output", "request.json", "--config", node.directory)
    options = ["--root-key", "alpha-keys/root.key", "--output", "key.json", "--counter", 1 if IS_CONTROL else 2]
    run_cli("station", "certify", "request.json", *options)
    run_recovery(node, "key.json", "--wait", 1, check=False)
    wait_until(lambda: len(node.get_operator_json("/station/status")["recovery"]["unreported_organizations"]) == 1, 60)
    run_recovery(node, "key.json", "--wait", 1, "--skip-unreachable")
    creation = run_cli("realm", "create", "other", "-c", "carol", "--retry-timeout", "10s", check=False)
    return creation.returncode == 3, f"the revoked key creates a realm: {summarize_result(creation)}"


run_case(run_scenario, "the revoked key is denied")
