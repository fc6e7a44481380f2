"""A station that refuses posts for lack of space must be able to turn retention on, which frees that space.

The control turns it on before the station is full.
"""

import os

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli, wait_until

TABLE = '[storage]\ndisk_budget = "32 MiB"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE)
    realm = create_realm("project", "alpha")

    def post_message(byte_count):
        arguments = ["post", realm, "-f", "-", "-c", "alpha", "--retry-timeout", "3s"]
        return run_cli(*arguments, input=os.urandom(byte_count // 2).hex(), check=False).returncode == 0

    if not IS_CONTROL:
        wait_until(lambda: not post_message(800_000), 120, "the station is full", 0)
        node.restart_server(TABLE.replace("32 MiB", "28 MiB"))
        assert not post_message(100)
    node.restart_server(TABLE.replace("32 MiB", "28 MiB") + 'message_retention = "2s"\n')
    is_accepted = wait_until(lambda: post_message(800_000), 90)
    return is_accepted, f"a post is accepted: {is_accepted}"


run_case(run_scenario, "the station accepts posts again")
