"""A realm returns to its first station, and the owner stops the command while the copy is in that station's own tenure.

The first station's members must keep reading new posts, the copy must be deleted, and a second attempt must succeed.
"""

import shutil

from harness import (
    invite_person,
    read_body_status,
    run_cli,
    run_comparison_case,
    run_json,
    set_faults,
    start_servers,
    wait_until,
)
from harness.scenarios.slow_transfer import SlowTransfer


def run_scenario():
    transfer = SlowTransfer(12)
    assert transfer.retry_transfer() == ("committed", "next", 0)
    first_nodes, realm = transfer.former_nodes, transfer.realm
    wait_until(lambda: not transfer.has_copy(first_nodes[0]), 60, "the release")
    # Without a member in the circle, alpha's new mirror lacks its bodies.
    invite_person("gamma", "project/private", "alpha", "--role", "admin")
    run_cli("member", "leave", "project/private", "-c", "alpha")
    first_nodes[0].stop_server()
    shutil.rmtree(first_nodes[0].data_directory / "mirror")
    start_servers(first_nodes)
    transfer.accept_transfer(first_nodes)
    set_faults(first_nodes, link={"ingress_bytes_per_second": 1 << 19})
    transfer.start_transfer()
    transfer.wait_for_partial_copy(first_nodes)
    event_id = run_json("post", realm, "during the copy", "-c", "gamma")["event_id"]
    is_read = wait_until(lambda: read_body_status(realm, event_id, "alpha") == "available", 10)
    transfer.command.kill()
    is_deleted = wait_until(lambda: not transfer.has_copy(first_nodes[0]), 60)
    failure = is_read, is_deleted, transfer.describe_station()
    set_faults(first_nodes)
    transfer.start_transfer()
    retry = transfer.wait_for_result(), transfer.describe_station(), transfer.count_absent_bodies(first_nodes)
    return ((True, True, "next"), ("committed", "former", 0)), (failure, retry)


run_comparison_case(run_scenario)
