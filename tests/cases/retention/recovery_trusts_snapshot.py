"""A recovery must not take the start of retention from a block snapshot that is started with `--restored`.

Promise: RET-1, OPS-6. Retention is turned off and on after the snapshot. The control deletes the snapshot's `retention.bin`.
"""

import shutil

from harness import IS_CONTROL, create_organization, recover_station, run_case
from harness.scenarios.stale_retention import RETENTION_TABLE, check_message, interrupt_retention, post_message
from harness.scenarios.suspects_support import restore_block_snapshot


def run_scenario():
    (node,) = create_organization("alpha", 1, RETENTION_TABLE)
    realm, event_id = post_message(node)
    node.stop_server()
    shutil.copytree(node.directory, "image")
    # The link keeps the inode and the birth time, as a block snapshot does.
    path = node.directory / "identity/retention.bin"
    link = node.directory.with_name("retention.link")
    link.hardlink_to(path)
    start_time = interrupt_retention(node)
    node.stop_server()
    restore_block_snapshot("image", node.directory)
    path.unlink()
    if not IS_CONTROL:
        link.rename(path)
    node.start_server("--restored")
    recover_station(node, "alpha")
    return check_message(node, realm, event_id, start_time)


run_case(run_scenario, "the message stays for a whole period after retention was last turned on")
