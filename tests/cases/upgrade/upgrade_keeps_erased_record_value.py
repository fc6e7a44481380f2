"""A record value that was erased while a member's node ran 0.1 stays on its disk after its upgrade.

Promises AUTH-10 and AUTH-11: an erased value leaves reads at once, and the ledger files in 10 s, plus 60 s on a busy disk.
"""

import contextlib

from harness import open_fixture, run_case, run_json, start_servers, wait_until

MARKER = "ERASED-RECORD-VALUE"


def list_marker_files(node):
    """Return the files in the node's `data/` that contain `MARKER`, except the Raft log, which has a longer deadline."""
    paths = []
    for path in (node.directory / "data").rglob("*"):
        with contextlib.suppress(OSError):
            if "raft" not in path.parts and path.is_file() and MARKER.encode() in path.read_bytes():
                paths.append(str(path))
    return paths


def run_scenario():
    fixture = open_fixture("erasure_at_member_0_1")
    (member,), realm, put_id = fixture.beta.nodes, fixture.realm, fixture.put_id
    assert list_marker_files(member)
    start_servers([member, *fixture.alpha.nodes])
    wait_until(lambda: not list_marker_files(member), 75)
    paths = list_marker_files(member)
    status = run_json("events", realm, "--id", put_id, "-c", "beta")["event"]["body_status"]
    return not paths and status == "redacted", f"body_status is {status}; files with the value: {paths}"


run_case(run_scenario, "within 75 s the upgraded node answers redacted, and no ledger file holds the value")
