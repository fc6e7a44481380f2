"""A recovery undoes a closed realm's redaction that only a member of version 0.2.0 holds.

That version does not return its list of such redactions to the station. With `--control` the member runs this version.
"""

import os

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    set_default_binary,
    wait_until,
)


def run_scenario():
    (node,) = create_organization("alpha")
    set_default_binary(BINARY if IS_CONTROL else os.environ["REALMLOG_RELEASED_BINARY"])
    create_organization("beta")
    set_default_binary(BINARY)
    realm = create_realm("project", "alpha", "beta")
    post_id = run_json("post", realm, "confidential", "-c", "alpha")["event_id"]
    run_cli("realm", "close", realm, "-c", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "redacted", 30, "the member applies the redaction")
    restore_backup(node, "alpha.backup")
    recover_station(node, "alpha")
    body_status = read_body_status(realm, post_id, "alpha")
    return body_status == "redacted", f"{body_status=} at the station"


run_case(run_scenario, "the message stays redacted")
