"""A member drops commits that the station has neither backed up nor archived, and a restore closes the realm for good.

The member is at about 70% of its budget, so it could have kept them. Even the messages in the backup become unreadable.
`--control` gives the member no disk budget.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

MEMBER_TABLE = (
    ""
    if IS_CONTROL
    else '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
)


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta", tables=MEMBER_TABLE)
    realm = create_realm("project", "alpha", "beta")
    early_id = run_json("post", realm, "in the backup", "-c", "alpha")["event_id"]
    station.run_command("station", "backup", "alpha.backup")
    late_id = run_json("post", realm, "AFTER-THE-BACKUP", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, late_id, "beta") == "available", 30, "the member serves the post")
    post_filler(realm, "alpha", 34 << 20)
    is_dropped = wait_until(
        lambda: not find_files_with(member.directory / "data", "AFTER-THE-BACKUP"), 3 if IS_CONTROL else 30
    )

    restore_backup(station, "alpha.backup")
    recovery = recover_station(station, "alpha", "--wait", 30, check=False)
    post = run_cli("post", realm, "after the recovery", "-c", "alpha", "--retry-timeout", "10s", check=False)
    statuses = {
        f"{name} at {context}": read_body_status(realm, event_id, context)
        for name, event_id in (("backed-up post", early_id), ("later post", late_id))
        for context in ("alpha", "beta")
    }
    return (
        post.returncode == 0 and set(statuses.values()) == {"available"},
        f"the member dropped the post: {is_dropped}; recover: {summarize_result(recovery)}; a new post: status {post.returncode}; {statuses}",
    )


run_case(run_scenario, "the commits that the member had verified come back, and the realm takes a post")
