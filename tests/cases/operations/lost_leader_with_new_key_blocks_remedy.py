"""If the leader is the only node with a new station key and is lost, the documented remedy must work.

station-operations.md: "If the only node with the new key is lost, run `node remove` ... and then `install-key`".
The other nodes refuse each other, so `node remove` has no majority, and `install-key`, which `doctor` advises,
must not demand the removal first. `--control` gives the key to a follower.
"""

import time

from harness import (
    IS_CONTROL,
    certify_key,
    create_organization,
    create_realm,
    find_leader,
    run_case,
    run_cli,
    summarize_result,
)


def run_scenario():
    nodes = create_organization("alpha", 3)
    create_organization("beta")
    realm, leader = create_realm("project", "alpha", "beta"), find_leader(nodes)
    lost_node = next(node for node in nodes if (node is leader) != IS_CONTROL)
    survivors = [node for node in nodes if node is not lost_node]
    key_path = certify_key(lost_node, "alpha")
    lost_node.run_command("station", "install-key", "--local", key_path)
    time.sleep(4)
    lost_node.kill_server()
    survivors[0].wait_until_ready(15, check=False)
    advice = survivors[0].run_command("doctor", check=False).stdout.count("run `realmlog station install-key`")
    removal = survivors[0].run_command("node", "remove", nodes.index(lost_node), check=False)
    installation = survivors[0].run_command("station", "install-key", key_path, check=False)
    post = run_cli("post", realm, "after the remedy", "-c", "beta", "--retry-timeout", "15s", check=False)
    result = f"{advice=}; remove: {summarize_result(removal)}; install: {summarize_result(installation, 80)}; post: {post.returncode}"
    if post.returncode:
        for node in survivors:
            node.run_command("station", "install-key", "--local", key_path)
        later_post = run_cli("post", realm, "after --local", "-c", "beta", check=False)
        result += f"; post after --local on each: {later_post.returncode}"
    return post.returncode == 0, result


run_case(run_scenario, "the station commits after `node remove` and `install-key`")
