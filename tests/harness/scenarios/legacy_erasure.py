"""Set-up of the cases in which version 0.1 applies the erasure of a record value."""

from harness.variants import known as support
from harness import *

MARKER = "ERASED-RECORD-VALUE"


def erase_value(previous_binary):
    """Return a station's node that runs `previous_binary`, its realm, and the id of the erased put."""
    support.BINARY = previous_binary
    (node,) = create_organization("alpha", tables="[storage]\ncheckpoint_interval_seconds = 1\n")
    support.BINARY = BINARY
    (other,) = create_organization("beta")
    realm = create_realm("shared", "beta")
    retry_cli("invite", get_person_reference("alpha"), realm, "-c", "beta")
    put_id = run_json("record", "put", realm, "key", MARKER, "-c", "beta")["event_id"]
    run_cli("record", "put", realm, "key", "replacement", "--expect", "any", "-c", "beta")
    wait_until(lambda: find_files_with(node.directory / "data", MARKER), 30, "alpha stores the value")
    support.BINARY = previous_binary
    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", node.directory)
    support.BINARY = BINARY
    run_cli("record", "erase", realm, "key", "-c", "beta")
    run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
    retry_cli("post", realm, "at alpha", "-c", "beta")
    time.sleep(12)
    other.stop_server()
    return node, realm, put_id
