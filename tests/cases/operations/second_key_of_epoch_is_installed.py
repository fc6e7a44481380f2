"""`install-key` installs another key of the committed epoch, reports that it is current, and the station signs nothing.

The leader is the only node with a new key and is lost. The operator certifies the same request again, as after the loss
of key.json with that node. Since 1ce545fa `install-key` skips the only node that would refuse this key, and compares
only epochs. The survivors then refuse the committed key. `--control` installs the first key file.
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
    survivor = next(node for node in nodes if node is not leader)
    leader.run_command("station", "request-key", "--output", "request.json")
    for path in "first.json", "second.json":
        run_cli(
            "station", "certify", "request.json", "--root-key", "alpha-keys/root.key", "--output", path, "--counter", 1
        )
    leader.run_command("station", "install-key", "--local", "first.json")
    time.sleep(4)
    leader.kill_server()
    time.sleep(6)

    def install_key(path):
        return survivor.run_command("station", "install-key", path, check=False)

    def post_message():
        return run_cli("post", realm, "text", "-c", "beta", "--retry-timeout", "8s", check=False)

    installation, post = install_key("first.json" if IS_CONTROL else "second.json"), post_message()
    result = f"install: {summarize_result(installation, 90)}; post: {summarize_result(post)}"
    has_passed = installation.returncode != 0 or post.returncode == 0
    if not has_passed:
        result += f"; first key: {summarize_result(install_key('first.json'))}"
        removal = survivor.run_command("node", "remove", nodes.index(leader), check=False)
        result += f"; remove: {summarize_result(removal)}"
        third_path = certify_key(survivor, "alpha")
        result += f"; next epoch: {summarize_result(install_key(third_path))}; post: {post_message().returncode}"
        for node in nodes:
            if node is not leader:
                node.run_command("station", "install-key", "--local", third_path, check=False)
        result += f"; post after --local on each: {post_message().returncode}"
    return has_passed, result


run_case(run_scenario, "`install-key` fails, or the station commits afterwards")
