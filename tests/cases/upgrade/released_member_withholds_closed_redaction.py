"""A recovery keeps a closed realm's redaction that only a member of 0.3.0 holds.

With `--control` the member runs this version.
"""

from harness import (
    BINARY_0_3_0,
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def run_scenario():
    (node,) = create_organization("alpha")
    create_organization("beta", binary=None if IS_CONTROL else BINARY_0_3_0)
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
