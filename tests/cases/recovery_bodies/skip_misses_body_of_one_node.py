"""`accept-transfer --skip-bodies` loses a body that a running node of a member holds, because only the gateway is asked.

Gamma's followers stop before a post to a private circle, and its leader returns as a follower. The other two deny the
realm, so that the gateway cannot copy the body first. With `--stopped-holder` they deny nothing, and the former leader
returns only after the skip. `--control` stops no node of gamma.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    commit_transfers_before_copy,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    invite_person,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

IS_HOLDER_STOPPED = "--stopped-holder" in sys.argv


def run_scenario():
    commit_transfers_before_copy()
    (former,) = create_organization("alpha")
    (target,) = create_organization("beta")
    gamma_nodes = create_organization("gamma", 3)
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    invite_person("gamma", "project/private", "alpha")
    acceptance = ["station", "accept-transfer", realm, "--output", "acceptance.json", "--config", target.directory]
    retry_cli(*acceptance)
    time.sleep(2)
    target.stop_server()
    holder = find_leader(gamma_nodes)
    followers = [] if IS_CONTROL else [node for node in gamma_nodes if node is not holder]
    (relay,) = create_organization("delta")
    invite_person("delta", "project", "alpha")
    for node in followers:
        node.kill_server()
    run_cli("post", "project/private", "CONFIRMED-MARKER", "-c", "alpha")
    wait_until(lambda: find_files_with(holder.directory, "CONFIRMED-MARKER"), 20, "the holder stores the body")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    newest = ["events", realm, "--newest", "--limit", 1, "--json", "-c", "delta"]
    wait_until(lambda: "realm.transfer" in run_cli(*newest).stdout, 30, "delta applies the transfer")
    former.kill_server()
    head = relay.get_operator_json(f"/realms/{realm}/head")
    if not IS_CONTROL:
        holder.stop_server()
        for node in followers:
            if not IS_HOLDER_STOPPED:
                node.write_configuration(f'[federation.mirror_policy]\ndenied_realms = ["{realm}"]\n')
            node.start_server()
        find_leader(followers)
        if not IS_HOLDER_STOPPED:
            holder.start_server()
            holder.wait_until_ready()
    target.start_server()
    target.wait_until_ready()
    wait_until(lambda: target.get_operator_json(f"/realms/{realm}/head") == head, 20)
    time.sleep(3)
    skip = run_cli(*acceptance, "--skip-bodies", check=False)
    post = run_cli("post", realm, "after the transfer", "-c", "delta", "--retry-timeout", "25s", check=False)
    if IS_HOLDER_STOPPED and not IS_CONTROL:
        holder.start_server()
        post = run_cli("post", realm, "after its return", "-c", "delta", "--retry-timeout", "25s", check=False)
    has_body = wait_until(lambda: find_files_with(target.directory, "CONFIRMED-MARKER"), 20, interval_seconds=2)
    options = ["--realm", realm, "--bodies", "-o", "beta.audit", "--config", target.directory]
    absent_count = run_json("audit", "export", *options)["omitted_body_count"]
    return (
        post.returncode == 0 and absent_count == 0,
        f"the skip: {summarize_result(skip, 80)}; the post: {summarize_result(post, 80)}; "
        f"the new station lacks {absent_count} bodies; body on its disk: {bool(has_body)}; "
        f"on the holder's disk: {bool(find_files_with(holder.directory, 'CONFIRMED-MARKER'))}",
    )


run_case(run_scenario, "the realm takes a post, and the new station has the body")
