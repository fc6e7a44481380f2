"""A person who was enrolled after the backup is locked out by a recovery, although the archive and a member hold the grant.

`--control` takes the backup after the enrolment.
"""

from harness import (
    IS_CONTROL,
    add_person,
    create_archive_table,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_for_manifest,
)


def run_scenario():
    (node,) = create_organization(
        "alpha", tables='[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive")
    )
    create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    if not IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")
    add_person("newcomer", "alpha", [node])
    invite_person("newcomer", "project", "alpha")
    if IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")
    post_id = run_json("post", realm, "BY-THE-NEWCOMER", "-c", "newcomer")["event_id"]
    wait_for_manifest("BY-THE-NEWCOMER", 30)

    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha")
    post = run_cli("post", realm, "after the recovery", "-c", "newcomer", check=False)
    return post.returncode == 0, (
        f"recover: {summarize_result(recovery)}; the person's earlier post: {read_body_status(realm, post_id, 'alpha')}; "
        f"a new post: {summarize_result(post)}"
    )


run_case(run_scenario, "the person, whose grant is in the archive, can post after the recovery")
