"""Simulates a virtual machine that is paused for two days: its clocks advance, and its uptime does not."""

import os
import runpy

from harness import IS_CONTROL, set_clock_offset, simulate_reboot, wait_until

STOPPED_VARIABLE = "CASE_STOPS_PAUSED_NODE"


def advance_clocks(node):
    """Advance the clocks of `node` and of later commands."""
    set_clock_offset(node, "+48h")
    os.environ.update(node.process_options["env"])


def restart_after_pause(node):
    """Pause the machine while `node` is stopped. The control also reboots."""
    node.stop_server()
    advance_clocks(node)
    if IS_CONTROL:
        simulate_reboot(node)
    node.start_server()
    node.wait_until_ready()


def pause_running_node(node):
    """Pause the machine while `node` runs, so that station time ignores the jump. The control stops and reboots it."""
    if IS_CONTROL or os.environ.get(STOPPED_VARIABLE):
        return restart_after_pause(node)
    advance_clocks(node)
    wait_until(lambda: node.get_replica_status()["ignored_clock_jump_ms"] > 0, 30, "the jump")


def run_stopped_case(path):
    """Run the case whose file is `path` without `_stopped`, with its node stopped for the pause."""
    os.environ[STOPPED_VARIABLE] = "1"
    runpy.run_path(path.replace("_stopped.py", ".py"), run_name="__main__")
