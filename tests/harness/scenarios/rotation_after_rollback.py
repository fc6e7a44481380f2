"""Set-up of the cases in which a station rotates its key after a rollback that it has not noticed."""

import shutil

from harness import IS_CONTROL, certify_key, run_json, stop_servers, wait_for_head
from harness.scenarios.suspects_support import restore_block_snapshot


def take_snapshot(node):
    node.stop_server()
    shutil.copytree(node.directory, "image")
    node.restart_server()


def lose_post(node, member, realm):
    """Roll `node` back over a post that only the stopped `member` holds, and return its id. The control keeps its key."""
    event_id = run_json("post", realm, "confirmed", "-c", "alpha")["event_id"]
    wait_for_head(realm, node, member)
    stop_servers([node, member])
    restore_block_snapshot("image", node.directory)
    node.restart_server()
    if not IS_CONTROL:
        node.run_command("station", "install-key", certify_key(node, "alpha"))
    return event_id
