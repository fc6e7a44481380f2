"""A station of three nodes must keep committing while only one follower has a new key.

station-operations.md lets `install-key --local` go node by node, with the leader last. The partner then refuses the
other two nodes. The control installs the key on every node.
"""

from harness import IS_CONTROL, Organization, create_realm, find_leader, run_case, run_cli, wait_until


def run_scenario():
    alpha, _ = Organization("alpha", 3), Organization("beta")
    create_realm("shared", "alpha", "beta")
    realm, key_path, leader = create_realm("own", "alpha"), alpha.certify_key(), find_leader(alpha.nodes)
    follower = next(node for node in alpha.nodes if node is not leader)
    follower.run_command("station", "install-key", *([] if IS_CONTROL else ["--local"]), key_path)

    def get_post_error():
        return run_cli("post", realm, "a post", "-c", "alpha", "--retry-timeout", "15s", check=False).stderr

    error = wait_until(get_post_error, 60, interval_seconds=1)
    return not error, error or "every post commits"


run_case(run_scenario, "every post commits")
