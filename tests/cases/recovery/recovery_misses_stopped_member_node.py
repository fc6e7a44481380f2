"""A member reports to a recovery although one of its nodes is down, and that node alone holds a confirmed commit.

An outage stops beta's followers just before its leader, and destroys alpha's data. Two of beta's three nodes are back
when alpha runs `station recover` without options. The third returns afterwards: before alpha's next commit or, with
`--late`, after it. The control has all three nodes back for the recovery.
"""

import signal
import sys
import time

from harness import (
    IS_CONTROL,
    Organization,
    build_recover_arguments,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    run_recovery,
    summarize_result,
    wait_until,
)

EXPECTED = "every node of both organizations lists the same events and has the same head"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", 3)
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    time.sleep(1)
    *followers, leader = sorted(beta.nodes, key=lambda node: node.get_operator_json("/status")["is_leader"])
    for node in followers:
        node.kill_server()
    run_cli("post", realm, "confirmed", "-c", "alpha")
    get_head = lambda node: node.get_operator_json(f"/realms/{realm}/head")
    assert wait_until(lambda: get_head(leader) == get_head(alpha.nodes[0]), 2), "beta's leader did not get the commit"
    leader.stop_server()
    alpha.stop_servers(signal.SIGKILL)

    for node in beta.nodes if IS_CONTROL else followers:
        node.start_server()
    alpha.restore_backup("station.backup")
    key_path = alpha.certify_key()
    recovery = run_recovery(alpha.nodes[0], key_path, "--wait", 15, check=False)
    is_late = "--late" in sys.argv and recovery.returncode == 0
    if is_late:
        run_cli("post", realm, "new", "-c", "alpha")
    if not IS_CONTROL:
        leader.start_server()
        leader.wait_until_ready()
    retry_cli(*build_recover_arguments(key_path, "--config", alpha.nodes[0].directory))
    time.sleep(5)
    if not is_late:
        run_cli("post", realm, "new", "-c", "alpha")
    time.sleep(15)

    views = {}
    for context, node in [("alpha", alpha.nodes[0])] + [("beta", node) for node in beta.nodes]:
        events = run_json("events", realm, "-c", context, "--endpoint", node.url)["events"]
        views[node.directory.name] = (
            events[-1]["cursor"],
            events[-1]["content"]["text"],
            get_head(node)["state_digest"][:8],
        )
    diverged = [
        node.directory.name for node in beta.nodes if "diverged" in node.run_command("doctor", check=False).stdout
    ]
    actual = f"recover exited with {summarize_result(recovery)}; last event and digest by node: {views}; doctor reports diverged on {diverged}"
    return len(set(views.values())) == 1, actual


run_case(run_scenario, EXPECTED)
