"""A message that a recovery imports before its expiry stays readable for a whole new `message_retention`.

AUTH-12. With `--control` the station is only restarted.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_json,
    wait_until,
)

RETENTION_SECONDS = 60
FAILURE_AGE_SECONDS = 35
# Allows for two maintenance passes, and is below FAILURE_AGE_SECONDS + RETENTION_SECONDS.
MAX_AGE_SECONDS = 85
STORAGE_TABLE = f'[storage]\ncheckpoint_interval_seconds = 1\nmessage_retention = "{RETENTION_SECONDS}s"\n'


def run_scenario():
    (node,) = create_organization("alpha", tables=STORAGE_TABLE)
    create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    node.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", realm, "an expiring message", "-c", "alpha")["event_id"]
    post_time = time.monotonic()
    time.sleep(FAILURE_AGE_SECONDS)

    if IS_CONTROL:
        node.kill_server()
        node.restart_server()
    else:
        restore_backup(node, "alpha.backup")
        recover_station(node, "alpha")

    def has_status(expected_status):
        return read_body_status(realm, event_id, "alpha") == expected_status

    wait_until(lambda: has_status("available"), 15, "the station serves the unexpired message")
    is_gone = wait_until(lambda: has_status("gone"), post_time + MAX_AGE_SECONDS - time.monotonic())
    return is_gone, f"{read_body_status(realm, event_id, 'alpha')} at the age of {time.monotonic() - post_time:.0f} s"


run_case(run_scenario, f"the message is gone by the age of {MAX_AGE_SECONDS} s")
