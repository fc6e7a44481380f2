"""`accept-transfer` succeeds for a realm that the node has paused under its mirror quota, and the transfer stops the realm.

beta's `max_bytes_per_station` is reached. The control has no quota.
"""

import time

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "the transfer is refused, or the realm takes commits afterwards"


def run_scenario():
    _, beta = Organization("alpha"), Organization("beta")
    node = beta.nodes[0]
    if not IS_CONTROL:
        beta.stop_servers()
        with open(node.directory / "node.toml", "a") as config_file:
            config_file.write("[federation.mirror_policy]\nmax_bytes_per_station = 1000000\n")
        beta.start_servers()
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", input=("x" * 20_000 + "\n") * 100)
    time.sleep(5)
    acceptance = node.run_command("station", "accept-transfer", realm, "--output", "acceptance.json", check=False)
    if acceptance.returncode == 0:
        run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", check=False)
    post = run_cli("post", realm, "after the transfer", "-c", "alpha", "--retry-timeout", "20s", check=False)
    return post.returncode == 0, f"accept-transfer: status {acceptance.returncode}; post: {summarize_result(post)}"


run_case(run_scenario, EXPECTED)
