"""A recovery loses a body that only a member's node other than its gateway holds.

Beta's followers stop before a post to a private circle, and beta's leader after it. The restored alpha imports that commit
from gamma, which is outside the circle. Beta's former leader then returns as a follower. The other two deny the realm,
so that the gateway cannot copy the body before alpha asks for it. `--control` stops no node of beta.
"""

import contextlib

from harness import (
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
    find_leader,
    invite_person,
    read_body_status,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    run_recovery,
    wait_until,
)


def run_scenario():
    (station,) = create_organization("alpha")
    beta_nodes = create_organization("beta", 3)
    (gamma_node,) = create_organization("gamma")
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    invite_person("beta", "project/private", "alpha")
    station.run_command("station", "backup", "alpha.backup")
    holder = find_leader(beta_nodes)
    followers = [] if IS_CONTROL else [node for node in beta_nodes if node is not holder]
    for node in followers:
        node.kill_server()
    event_id = run_json("post", "project/private", "confirmed", "-c", "alpha")["event_id"]
    head = station.get_operator_json(f"/realms/{realm}/head")

    def has_commit(node):
        with contextlib.suppress(OSError):
            return node.get_operator_json(f"/realms/{realm}/head") == head

    wait_until(lambda: has_commit(holder) and has_commit(gamma_node), 30, "both members hold the commit")
    restore_backup(station, "alpha.backup")
    key_path = certify_key(station, "alpha")
    if not IS_CONTROL:
        holder.stop_server()
        for node in followers:
            node.write_configuration(f'[federation.mirror_policy]\ndenied_realms = ["{realm}"]\n')
            node.start_server()
        find_leader(followers)
        run_recovery(station, key_path, "--wait", 8, check=False)
        wait_until(lambda: has_commit(station), 30, "the station has the commit from gamma")
        holder.start_server()
    retry_cli(*build_recover_arguments(key_path, "--config", station.directory))
    status = read_body_status(realm, event_id, "alpha")
    return status == "available", f"at alpha: {status}; at beta: {read_body_status(realm, event_id, 'beta', holder)}"


run_case(run_scenario, "the recovered station serves the body")
