"""A second recovery from one backup and one copy of `identity/` adopts the history that the first one gave up.

Its key has the first recovery's epoch, so nothing shows that recovery until gamma answers. Beta, which was skipped,
answers first. With `--control` the key gets a higher `--counter`, and gamma answers first.
"""

import json
import os
import shutil

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_recovery,
    wait_until,
)


def run_scenario():
    (node,), (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    shutil.copytree(node.directory / "identity", "alpha-identity")
    invite_person("beta", "project", "alpha")
    for _ in range(4):
        retry_cli("post", realm, "in the abandoned history", "-c", "beta")
    beta.stop_server()
    restore_backup(node, "alpha.backup")
    recover_station(node, "alpha", "--wait", 3, "--skip-unreachable", "--reopen-all", counter=1)
    invite_person("gamma", "project", "alpha")
    receipt = json.loads(retry_cli("post", realm, "after the first recovery", "-c", "gamma", "--json").stdout)
    assert read_body_status(realm, receipt["event_id"], "gamma") == "available"

    gamma.stop_server()
    node.kill_server()
    shutil.rmtree(node.directory / "identity")
    os.rename("alpha-identity", node.directory / "identity")
    restore_backup(node, "alpha.backup")
    first_member, second_member = (gamma, beta) if IS_CONTROL else (beta, gamma)
    first_member.start_server()
    first_member.wait_until_ready()
    retry_cli("station", "request-key", "--output", "request.json", "--config", node.directory)
    options = ["--root-key", "alpha-keys/root.key", "--output", "key.json", "--counter", 2 if IS_CONTROL else 1]
    run_cli("station", "certify", "request.json", *options)
    run_recovery(node, "key.json", "--wait", 1, check=False)

    def has_one_report():
        return len(node.get_operator_json("/station/status")["recovery"]["unreported_organizations"]) == 1

    wait_until(has_one_report, 60)
    second_member.start_server()
    if run_recovery(node, "key.json", check=False).returncode:
        recover_station(node, "alpha")
    body_status = read_body_status(realm, receipt["event_id"], "alpha")
    return body_status == "available", f"the confirmed post: {body_status}"


run_case(run_scenario, "the station keeps the post that it confirmed after the first recovery")
