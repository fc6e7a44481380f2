"""A transfer to a station with a shorter `message_retention` needs its operator's confirmation.

The former station has no retention, and must keep the message. `--control` gives both stations the same setting.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    summarize_result,
    transfer_realm,
    wait_until,
)

TABLE = '[storage]\ncheckpoint_interval_seconds = 1\nmessage_retention = "8s"\n'


def run_scenario():
    (former,) = create_organization("alpha", tables=TABLE if IS_CONTROL else "")
    (target,) = create_organization("beta", tables=TABLE)
    realm = create_realm("project", "alpha", "beta")
    event_id = run_json("post", realm, "an old message", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "gone", 40, "the expiry in beta's mirror")
    result = target.run_command("station", "accept-transfer", realm, "--output", "unconfirmed.json", check=False)
    is_refused = result.returncode != 0 and "--shorten-retention" in result.stderr
    if is_refused == IS_CONTROL:
        return False, f"accept-transfer: {summarize_result(result)}"

    transfer_realm(realm, target, "alpha", "--shorten-retention")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    wait_until(lambda: not any(copy["is_governed"] for copy in former.get_disk_usage()["realms"]), 30, "the release")
    statuses = [read_body_status(realm, event_id, name) for name in ("alpha", "beta")]
    return statuses == ["gone" if IS_CONTROL else "available", "gone"], f"{statuses=}"


run_case(run_scenario, "the acceptance is refused without --shorten-retention, and only the new station then erases")
