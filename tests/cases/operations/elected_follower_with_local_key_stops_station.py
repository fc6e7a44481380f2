"""Two running nodes of three must keep committing if the leader fails while only one follower has a new key.

station-operations.md lets `install-key --local` go node by node. The other follower misses a commit, so that it cannot
win the election. The control installs no key.
"""

from harness import IS_CONTROL, Organization, create_realm, find_leader, retry_cli, run_case, run_cli, wait_until


def run_scenario():
    alpha = Organization("alpha", 3)
    realm, key_path, leader = create_realm("own", "alpha"), alpha.certify_key(), find_leader(alpha.nodes)
    follower, lagging_follower = (node for node in alpha.nodes if node is not leader)
    lagging_follower.stop_server()
    retry_cli("post", realm, "before the failure", "-c", "alpha")
    if not IS_CONTROL:
        follower.run_command("station", "install-key", "--local", key_path)
    leader.kill_server()
    lagging_follower.start_server()

    def get_post_error():
        return run_cli("post", realm, "a post", "-c", "alpha", "--retry-timeout", "20s", check=False).stderr

    error = wait_until(get_post_error, 30, interval_seconds=1)
    return not error, error or "every post commits"


run_case(run_scenario, "every post commits")
