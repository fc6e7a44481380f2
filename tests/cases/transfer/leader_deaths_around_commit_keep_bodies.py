"""A realm moves back and forth between two stations of three nodes. Each time, one leader is killed as a log line appears.

The lines mark the end of the copy and the end of the pause. Each transfer must commit, and no post may be lost.
"""

from pathlib import Path

from harness import count_body_statuses, find_leader, log_progress, run_comparison_case, set_faults, wait_until
from harness.scenarios.slow_transfer import SlowTransfer, Writer

COPIED_LINE, RESUMED_LINE = "has copied a realm", "the pause for a transfer has ended"


def run_scenario():
    transfer = SlowTransfer(1, former_count=3, next_count=3)
    source_nodes, target_nodes = transfer.former_nodes, transfer.next_nodes
    set_faults(target_nodes)
    writer, results = Writer("project/private", "alpha"), []
    steps = [(line, kills_source) for line in (COPIED_LINE, RESUMED_LINE) for kills_source in (True, False)]
    for line, kills_source in [*steps, (RESUMED_LINE, False)]:
        Path("acceptance.json").unlink()
        transfer.accept_transfer(target_nodes)
        source, target = find_leader(source_nodes), find_leader(target_nodes)
        observed_node, killed_node = target if line == COPIED_LINE else source, source if kills_source else target
        line_count = observed_node.read_log().count(line)
        transfer.start_transfer()
        wait_until(lambda: observed_node.read_log().count(line) > line_count, 60, line, 0.001)
        killed_node.kill_server()
        results.append(
            (transfer.wait_for_result(), transfer.describe_station(), transfer.count_absent_bodies(target_nodes))
        )
        log_progress(f"{line=}, {kills_source=}: {results[-1]}")
        killed_node.start_server()
        killed_node.wait_until_ready()
        source_nodes, target_nodes = target_nodes, source_nodes
    writer.stop_posting()
    expected = [("committed", station, 0) for station in ("next", "former", "next", "former", "next")]
    statuses = count_body_statuses("project/private", "alpha")
    return (expected, ["available"], True), (results, list(statuses), writer.is_log_correct())


run_comparison_case(run_scenario)
