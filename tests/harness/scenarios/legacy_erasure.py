"""Set-up of the fixtures in which version 0.1 applies the erasure of a record value."""

import time

from harness import (
    Organization,
    create_realm,
    find_files_with,
    retry_cli,
    run_cli,
    run_json,
    set_default_binary,
    wait_until,
)

MARKER = "ERASED-RECORD-VALUE"


def erase_value(old_binary, later_binary):
    """Return the organizations alpha and beta, a realm that alpha then governs, and the id of its erased put.

    alpha runs `old_binary`. beta, which erases the value, runs `later_binary` and is stopped.
    """
    set_default_binary(later_binary)
    alpha = Organization("alpha", tables="[storage]\ncheckpoint_interval_seconds = 1\n", binary=old_binary)
    beta, (node,) = Organization("beta"), alpha.nodes
    realm = create_realm("shared", "beta")
    retry_cli("invite", alpha.person_reference, realm, "-c", "beta")
    put_id = run_json("record", "put", realm, "key", MARKER, "-c", "beta")["event_id"]
    run_cli("record", "put", realm, "key", "replacement", "--expect", "any", "-c", "beta")
    wait_until(lambda: find_files_with(node.data_directory, MARKER), 30, "alpha stores the value")
    node.retry_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("record", "erase", realm, "key", "-c", "beta")
    run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
    retry_cli("post", realm, "at alpha", "-c", "beta")
    # After a checkpoint, the next start does not replay the erasure.
    time.sleep(12)
    beta.stop_servers()
    return alpha, beta, realm, put_id
