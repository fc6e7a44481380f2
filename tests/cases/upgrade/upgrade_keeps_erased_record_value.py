"""A record value that was erased while a member's node ran the previous release stays on its disk after its upgrade.

Promises AUTH-10 and AUTH-11: an erased value leaves reads at once, and the ledger files in 10 s, plus 60 s on a busy disk.
`--control` upgrades the node before the erasure. Set REALMLOG_PREVIOUS_BINARY to the build of 747dab0.
"""

import contextlib
import os
import time

from harness import BINARY, IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, run_json, wait_until

PREVIOUS_BINARY = os.environ["REALMLOG_PREVIOUS_BINARY"]

MARKER = "ERASED-RECORD-VALUE"


def list_marker_files(node):
    """Return the files in the node's `data/` that contain `MARKER`, except the Raft log, which has a longer deadline."""
    paths = []
    for path in (node.directory / "data").rglob("*"):
        with contextlib.suppress(OSError):
            if "raft" not in path.parts and path.is_file() and MARKER.encode() in path.read_bytes():
                paths.append(str(path))
    return paths


def restart_node(node, binary):
    node.stop_server()
    node.binary = binary
    node.start_server()
    node.wait_until_ready()


def run_scenario():
    Organization("alpha")
    beta = Organization("beta", binary=PREVIOUS_BINARY)
    (member,) = beta.nodes
    with open(member.directory / "node.toml", "a") as config_file:
        config_file.write("[storage]\ncheckpoint_interval_seconds = 1\n")
    restart_node(member, PREVIOUS_BINARY)
    realm = create_realm("project", "alpha")
    run_cli("invite", beta.person_reference, realm, "-c", "alpha")
    retry_cli("post", realm, "before the write", "-c", "beta", binary=member.binary)
    put_id = run_json("record", "put", realm, "key", MARKER, "--expect", "absent", "-c", "alpha")["event_id"]
    run_cli("record", "put", realm, "key", "replacement", "--expect", "any", "-c", "alpha")
    if not wait_until(lambda: list_marker_files(member), 30):
        raise RuntimeError("the member did not store MARKER within 30 s")

    if IS_CONTROL:
        restart_node(member, BINARY)
    run_cli("record", "erase", realm, "key", "-c", "alpha")
    run_cli("post", realm, "after the erasure", "-c", "alpha")
    read_events = lambda: retry_cli("events", realm, "-c", "beta", binary=member.binary).stdout
    if not wait_until(lambda: "after the erasure" in read_events(), 30):
        raise RuntimeError("the member did not apply the erasure's commit within 30 s")
    if not IS_CONTROL:
        # A mirror checkpoint must cover the redaction. Otherwise the upgraded node replays it and erases the value.
        time.sleep(15)
        restart_node(member, BINARY)

    wait_until(lambda: not list_marker_files(member), 75)
    paths = list_marker_files(member)
    status = run_json("events", realm, "--id", put_id, "-c", "beta")["event"]["body_status"]
    return not paths and status == "redacted", f"body_status is {status}; files with the value: {paths}"


run_case(run_scenario, "within 75 s the upgraded node answers redacted, and no ledger file holds the value")
