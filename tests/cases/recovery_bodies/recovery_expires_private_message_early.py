"""Without an archive, a recovery removes a private message that the station has held for a fraction of its retention.

OPS-6; storage.md, Retention (age counts from when retention was turned on). A member outside the circle reports first,
so the body arrives after its commit and is judged by the commit's time. With `--control` the circle's member is first.
"""

import time

from harness import (
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    restore_backup,
    run_case,
    run_cli,
    run_json,
)

RETENTION_SECONDS = 120
STORAGE_TABLE = f'[storage]\ncheckpoint_interval_seconds = 1\nmessage_retention = "{RETENTION_SECONDS}s"\n'


def run_scenario():
    (node,), (member,), (other_member,) = map(create_organization, ["alpha", "beta", "gamma"])
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    invite_person("beta", "project/private", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    post_id = run_json("post", "project/private", "an old message", "-c", "alpha")["event_id"]
    time.sleep(RETENTION_SECONDS)

    start_time = time.monotonic()
    node.restart_server(STORAGE_TABLE)
    assert read_body_status(realm, post_id, "alpha") == "available"
    late_member = other_member if IS_CONTROL else member
    late_member.stop_server()
    restore_backup(node, "alpha.backup")
    command = build_recover_arguments(certify_key(node, "alpha"))
    node.run_command(*command, "--wait", 4, check=False)
    late_member.start_server()
    node.run_command(*command)
    statuses = {name: read_body_status(realm, post_id, name) for name in ("alpha", "beta")}
    age_seconds = time.monotonic() - start_time
    assert age_seconds < RETENTION_SECONDS
    return statuses["alpha"] == "available", f"{statuses} after {age_seconds:.0f} s of {RETENTION_SECONDS} s"


run_case(run_scenario, "the station serves the message until it has held it for message_retention")
