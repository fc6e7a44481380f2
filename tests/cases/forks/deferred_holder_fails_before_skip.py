"""A first recovery copies the commits of a reachable member at once while an unrelated organization is down.

Beta, which joined after the backup, reports and then fails before the skip. The key has a higher `--counter`, which must
not defer its commits. `--control` uses the next counter.
"""

import json

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_recovery,
    summarize_result,
    wait_until,
)


def run_scenario():
    (node,), (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    invite_person("beta", "project", "alpha")
    event_id = json.loads(retry_cli("post", realm, "only at beta", "-c", "beta", "--json").stdout)["event_id"]
    assert read_body_status(realm, event_id, "beta") == "available"
    gamma.stop_server()
    restore_backup(node, "alpha.backup")
    retry_cli("station", "request-key", "--output", "request.json", "--config", node.directory)
    options = ["--root-key", "alpha-keys/root.key", "--output", "key.json", "--counter", 1 if IS_CONTROL else 2]
    run_cli("station", "certify", "request.json", *options)
    run_recovery(node, "key.json", "--wait", 1, check=False)
    wait_until(lambda: len(node.get_operator_json("/station/status")["recovery"]["unreported_organizations"]) == 1, 60)
    beta.kill_server()
    options = ["--wait", 1, "--skip-unreachable", "--reopen", realm]
    recovery = run_recovery(node, "key.json", *options, check=False)
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status != "not_found", f"recover: {summarize_result(recovery, 400)}; the post: {body_status}"


run_case(run_scenario, "the station does not deny a confirmed post that beta had offered to it")
