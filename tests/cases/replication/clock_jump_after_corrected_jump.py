"""After a corrected clock jump of under 24 hours, a later jump of over 24 hours enters station time.

The clocks of all three nodes are 23 hours ahead for 3 s while nothing commits, and are corrected. They then jump
46 hours ahead. The script needs libfaketime. The control leaves out the first jump.
"""

import os
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    Node,
    build_faketime_environment,
    create_organization,
    find_leader,
    run_case,
    run_cli,
)


def set_clock_offset(offset):
    Path("clock-offset.new").write_text(offset + "\n")
    os.replace("clock-offset.new", "clock-offset")
    time.sleep(3)


def load_faketime_environment():
    return build_faketime_environment(FAKETIME_TIMESTAMP_FILE=str(WORK_DIRECTORY / "clock-offset"))


class FakeTimeNode(Node):
    def start_server(self):
        super().start_server(env=load_faketime_environment())


def get_station_lead_hours(nodes):
    return (find_leader(nodes, 20).get_replica_status()["time_ms"] / 1000 - time.time()) / 3600


def run_scenario():
    set_clock_offset("+0")
    nodes = create_organization("alpha", 3, create_node=FakeTimeNode, worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    if not IS_CONTROL:
        set_clock_offset("+23h")
        set_clock_offset("+0")
    run_cli("post", "notes", "between the jumps", "-c", "alpha")
    if abs(get_station_lead_hours(nodes)) > 0.1:
        raise RuntimeError("the first jump has entered station time")
    set_clock_offset("+46h")
    run_cli("post", "notes", "during the jump", "-c", "alpha", env=load_faketime_environment())
    set_clock_offset("+0")
    lead_hours = get_station_lead_hours(nodes)
    return lead_hours < 1, f"station time is {lead_hours:.1f} hours ahead"


run_case(run_scenario, "station time ignores the jump of 46 hours")
