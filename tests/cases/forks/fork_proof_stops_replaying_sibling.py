"""The proof of a former station's fork stops a member's node that replays the realm, although its siblings follow it.

Alpha forks a realm that beta has taken over. Gamma stores the proof and follows beta. One node of gamma then gets a
new disk, and receives the proof from a sibling while it replays alpha's tenure. It later becomes the leader.
`--control` omits the fork.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_leader,
    get_doctor_line,
    invite_person,
    make_leader,
    post_filler,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    transfer_realm,
    wait_for_head,
    wait_for_realm_finding,
    wait_until,
)


def run_scenario():
    (former,), (target,) = map(create_organization, ["alpha", "beta"])
    members = create_organization("gamma", 3)
    realm = create_realm("project", "alpha")
    former.run_command("station", "backup", "alpha.backup")
    for name in ("beta", "gamma"):
        invite_person(name, "project", "alpha")
    post_filler(realm, "alpha", 40 << 20)
    transfer_realm(realm, target, "alpha")
    retry_cli("post", realm, "at the new station", "-c", "gamma")
    wait_for_head(realm, target, former, *members)
    for node in [target, *members]:
        node.stop_server()
    restore_backup(former, "alpha.backup")
    has_reopen_option = "--reopen-all" in run_cli("station", "recover", "--help").stdout
    recover_station(former, "alpha", "--wait", 2, "--skip-unreachable", *["--reopen-all"] * has_reopen_option)
    if not IS_CONTROL:
        retry_cli("post", realm, "after the recovery", "-c", "alpha")
    for node in [target, *members]:
        node.start_server()
    for node in [target, *members]:
        node.wait_until_ready()
    wait_for_realm_finding(members[0], "has forked")

    leader = find_leader(members)
    follower = next(node for node in members if node is not leader)
    follower.stop_server()
    shutil.rmtree(follower.directory / "data")
    follower.start_server()
    follower.wait_until_ready()
    time.sleep(10)
    make_leader(members, follower)
    run_cli("post", realm, "after the replacement", "-c", "beta")
    head_path = f"/realms/{realm}/head"
    has_head = wait_until(lambda: follower.get_operator_json(head_path) == target.get_operator_json(head_path), 30)
    post = run_cli("post", realm, "x", "-c", "gamma", "--endpoint", follower.url, "--retry-timeout", "5s", check=False)
    finding = get_doctor_line(follower, "realms")
    return has_head and not finding.startswith("failure"), (
        f"the node has the station's head: {has_head}; a post: {summarize_result(post)}; {finding}"
    )


run_case(run_scenario, "the node with the new disk follows the realm, and `doctor` does not fail")
