"""A realm that opens only after its station's recovery has ended still gets a generation.

Alpha loses its log of heads and a post that beta lacks. Beta reports and stops, and alpha loses the copy of its commits,
so the realm is still closed when gamma's report ends the recovery. The new, empty log of heads must not prove it intact.
"""

import shutil
import time

from harness import (
    build_recover_arguments,
    certify_key,
    count_unreported_organizations,
    create_organization,
    create_realm,
    read_body_status,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    wait_until,
)


def run_scenario():
    (node,), (beta,), (gamma,) = (create_organization(name) for name in ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha", "beta")
    node.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", realm, "kept", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "beta serves the post")
    beta.stop_server()
    gamma.stop_server()
    lost_cursor = run_json("post", realm, "lost", "-c", "alpha")["cursor"]
    node.kill_server()
    (node.directory / "identity/heads.log").unlink()
    restore_backup(node, "alpha.backup")
    beta.start_server()
    command = build_recover_arguments(certify_key(node, "alpha"), "--wait", 1, "--skip-unreachable")
    node.run_command(*command)
    wait_until(lambda: count_unreported_organizations(node) == 1, 60, "beta's report")
    beta.stop_server()
    node.stop_server()
    shutil.rmtree(node.data_directory / "mirror")
    node.start_server()
    gamma.start_server()
    node.wait_until_ready()
    wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 60, "the end of the recovery")
    assert node.get_operator_json("/station/status")["closed_realms"], "the realm has opened without beta"
    # No route shows whether the log of heads is complete. The node checks every 100 ms.
    time.sleep(1)

    beta.start_server()
    retry_cli(*command, "--config", node.directory, timeout_seconds=90)
    retry_cli("events", realm, "-c", "alpha")
    cursor = run_json("post", realm, "new", "-c", "alpha")["cursor"]
    return cursor != lost_cursor, f"the lost post had the cursor {lost_cursor}, and the new one has {cursor}"


run_case(run_scenario, "the new post has another cursor than the lost one")
