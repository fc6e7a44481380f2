"""Simulates a virtual machine that is paused for two days while its node is stopped."""

import os
from pathlib import Path

from harness import BINARY, IS_CONTROL, set_clock_offset, simulate_reboot, wait_until


def restart_after_pause(node):
    """Advance the clocks of `node` and of later commands, but not the uptime. The control also reboots."""
    reference_path = node.directory / "identity/clock-reference.bin"
    read_reference = lambda: reference_path.read_bytes() if reference_path.exists() else b""
    # The node writes the file in the background. A build without that file never does.
    has_reference = b"clock-reference.bin" in Path(BINARY).read_bytes()
    wait_until(lambda: not has_reference or read_reference(), 60, "the clock reference")
    previous_reference = read_reference()
    node.stop_server()
    set_clock_offset(node, "+48h")
    os.environ.update(node.process_options["env"])
    if IS_CONTROL:
        simulate_reboot(node)
    node.start_server()
    node.wait_until_ready()
    wait_until(lambda: not has_reference or read_reference() != previous_reference, 60, "the node's first reading")
