"""An upgrade rehearsal on a disk snapshot, mounted at another path, must only read the archive of the running station.

Promise: REC-10, and docs/archive.md, by which a station "at other paths" needs `archive take-over`. The snapshot of a
0.3.0 node has no `archive-owner.bin`, and neither has its copy. In the control the station runs this version.
"""

import time

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    LoopVolume,
    Node,
    find_files_with,
    mount_file_system,
    run_case,
    run_cli,
    summarize_result,
    wait_until,
)
from harness.scenarios.suspects_support import ARCHIVED_MARKER, create_released_post


def run_scenario():
    volume = LoopVolume("machine")
    binary = BINARY if IS_CONTROL else BINARY_0_3_0
    node, realm, event_id = create_released_post(binary, lambda name: Node(f"machine/{name}"))
    # The station archives its last commits. A later volume would make the copy halt.
    time.sleep(8)
    volume.take_snapshot()
    mount_file_system("snapshot", "-o", "loop", "machine.img.snapshot")
    trial = Node(f"snapshot/{node.name}")
    path = trial.directory / "node.toml"
    configuration = path.read_text()
    for port, trial_port in (node.peer_port, trial.peer_port), (node.client_port, trial.client_port):
        configuration = configuration.replace(f":{port}", f":{trial_port}")
    path.write_text(configuration)
    trial.start_server()
    trial.wait_until_ready(check=False)
    redaction = run_cli("message", "redact", realm, event_id, "-c", "alpha", "--endpoint", trial.url, check=False)
    is_erased = wait_until(lambda: not find_files_with("archive", ARCHIVED_MARKER), 25)
    has_local_copy = bool(find_files_with(node.data_directory, ARCHIVED_MARKER))
    return not is_erased, (
        f"the trial's redaction: {summarize_result(redaction, 100)}; the body has left the live archive: "
        f"{bool(is_erased)}; the station has a local copy: {has_local_copy}; the station runs: {node.is_running()}"
    )


run_case(run_scenario, "the live archive keeps the body")
