"""`recover --skip-unreachable` forks a realm that the skipped organization joined after the backup.

`--control` takes the backup after the join.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta")
    realm = create_realm("project", "alpha")
    if not IS_CONTROL:
        station.run_command("station", "backup", "alpha.backup")
    invite_person("beta", "project", "alpha")
    if IS_CONTROL:
        station.run_command("station", "backup", "alpha.backup")
    post_id = run_json("post", realm, "confirmed post", "-c", "beta")["event_id"]
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "available", 30, "the member serves the post")

    member.stop_server()
    restore_backup(station, "alpha.backup")
    recovery = recover_station(station, "alpha", "--wait", 3, "--skip-unreachable", check=False)
    post = run_cli("post", realm, "new post", "-c", "alpha", "--retry-timeout", "3s", check=False)
    member.start_server()
    member.wait_until_ready()
    list_digests = lambda: [
        node.get_operator_json(f"/realms/{realm}/head")["state_digest"][:8] for node in (station, member)
    ]
    is_equal = wait_until(lambda: len(set(list_digests())) == 1, 30)
    wait_until(lambda: read_body_status(realm, post_id, "alpha") == "available", 10 * is_equal)
    status = read_body_status(realm, post_id, "alpha")
    return is_equal and status == "available", (
        f"recover: {summarize_result(recovery, 400)}; a post while beta was down: status {post.returncode}; digests {list_digests()}; "
        f"beta's confirmed post at the station: {status}; beta: {get_doctor_line(member, 'realms')}; alpha: {get_doctor_line(station, 'recovery')}"
    )


run_case(run_scenario, "after beta returns, both organizations have one head, which includes beta's confirmed post")
