"""A `chown` or `chmod` at the first start after a power loss stops a station until a forced recovery.

The power loss is a SIGKILL of all three nodes and a new boot id, which each node gets in a private mount namespace (`unshare -rm`).
No byte is lost. The `chmod -R g+rw` is what Kubernetes does for `fsGroup` at each start. `--control` leaves it out.
"""

import uuid
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    run_case,
    run_json,
    run_program,
    start_process,
)

REBOOT_SCRIPT = 'mount --bind boot-id /proc/sys/kernel/random/boot_id && exec "$@"'


def run_scenario():
    nodes = create_organization("alpha", 3)
    realm = create_realm("project", "alpha")
    post_id = run_json("post", realm, "confirmed")["event_id"]
    for node in nodes:
        node.process.kill()
    Path("boot-id").write_text(f"{uuid.uuid4()}\n")
    for node in nodes:
        node.process.wait()
        if not IS_CONTROL:
            run_program(["chmod", "-R", "g+rw", node.directory / "data"])
    for node in nodes:
        command = ["unshare", "-rm", "sh", "-c", REBOOT_SCRIPT, "sh", BINARY, "server", "--config", node.directory]
        node.process = start_process(command, f"{node.directory}.log")
    is_ready = nodes[0].wait_until_ready(40, check=False).returncode == 0
    status = read_body_status(realm, post_id, "alpha")
    states = [node.get_operator_json("/status")["consensus"] for node in nodes]
    return is_ready and status == "available", (
        f"ready: {is_ready}; the post: {status}; needs_forced_recovery: {[state['needs_forced_recovery'] for state in states]}; "
        f"recovery_reason: {states[0].get('recovery_reason')}"
    )


run_case(run_scenario, "the station restarts by itself within 40 s, with the confirmed post")
