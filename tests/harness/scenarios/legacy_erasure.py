"""Set-up of the cases in which version 0.1 applies the erasure of a record value."""

import time

from harness import (
    BINARY,
    create_organization,
    create_realm,
    find_files_with,
    get_person_reference,
    retry_cli,
    run_cli,
    run_json,
    set_default_binary,
    wait_until,
)

MARKER = "ERASED-RECORD-VALUE"


def erase_value(previous_binary):
    """Return a station's node that runs `previous_binary`, its realm, and the id of the erased put."""
    set_default_binary(previous_binary)
    (node,) = create_organization("alpha", tables="[storage]\ncheckpoint_interval_seconds = 1\n")
    set_default_binary(BINARY)
    (other,) = create_organization("beta")
    realm = create_realm("shared", "beta")
    retry_cli("invite", get_person_reference("alpha"), realm, "-c", "beta")
    put_id = run_json("record", "put", realm, "key", MARKER, "-c", "beta")["event_id"]
    run_cli("record", "put", realm, "key", "replacement", "--expect", "any", "-c", "beta")
    wait_until(lambda: find_files_with(node.directory / "data", MARKER), 30, "alpha stores the value")
    set_default_binary(previous_binary)
    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", node.directory)
    set_default_binary(BINARY)
    run_cli("record", "erase", realm, "key", "-c", "beta")
    run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
    retry_cli("post", realm, "at alpha", "-c", "beta")
    time.sleep(12)
    other.stop_server()
    return node, realm, put_id
