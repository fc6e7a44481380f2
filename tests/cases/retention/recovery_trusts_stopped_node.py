"""A recovery must not take the start of retention from a node that was down while retention was turned off and on.

Promise: RET-1, OPS-6. Only that node keeps its `identity/retention.bin`. In the control, none does.
"""

import time

from harness import IS_CONTROL, create_organization, recover_station, restore_backup, run_case, stop_servers
from harness.scenarios.stale_retention import RETENTION_TABLE, check_message, interrupt_retention, post_message


def run_scenario():
    nodes = create_organization("alpha", 3, RETENTION_TABLE)
    realm, event_id = post_message(nodes[2])
    time.sleep(2)
    nodes[2].stop_server()
    nodes[0].retry_command("station", "backup", "alpha.backup")
    start_time = interrupt_retention(nodes[0])
    stop_servers(nodes[:2])
    for node in nodes if IS_CONTROL else nodes[:2]:
        (node.directory / "identity/retention.bin").unlink()
    restore_backup(nodes[0], "alpha.backup", nodes[1:])
    recover_station(nodes[0], "alpha")
    for node in nodes:
        node.wait_until_ready()
    return check_message(nodes[0], realm, event_id, start_time)


run_case(run_scenario, "the message stays for a whole period after retention was last turned on")
