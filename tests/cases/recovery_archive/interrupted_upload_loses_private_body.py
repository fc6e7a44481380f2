"""A recovery must return a body of an interrupted upload also if a member has to return its commit.

Promise: OPS-6. The upload has stored everything but its manifest. It has beta's first post, whose bundle the manifest
would have had, and then a post in a circle without a member of beta. In the control beta has posted before the backup,
so the upload needs no new evidence.
"""

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_for_head,
    wait_for_manifest,
)

MARKER = "PRIVATE-AND-UPLOADED"


def build_tables(interval):
    return '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", interval)


def run_scenario():
    (node,), (member,) = create_organization("alpha", tables=build_tables("1s")), create_organization("beta")
    realm = create_realm("project", "alpha")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    invite_person("beta", "project", "alpha")
    if IS_CONTROL:
        retry_cli("post", realm, "an earlier post", "-c", "beta")
    run_json("post", realm, "BEFORE-THE-BACKUP", "-c", "alpha")
    wait_for_manifest("BEFORE-THE-BACKUP")
    node.run_command("station", "backup", "alpha.backup")
    # Without an [archive] table no round runs, so one volume gets both posts.
    node.restart_server("")
    retry_cli("post", realm, "OF-BETA", "-c", "beta")
    event_id = run_json("post", "project/private", MARKER, "-c", "alpha")["event_id"]
    wait_for_head(realm, node, member)
    node.restart_server(build_tables("1s"))
    manifest = wait_for_manifest(MARKER)
    node.kill_server()
    assert manifest == wait_for_manifest("OF-BETA"), "the posts are in different volumes"
    for path in list(manifest.parent.parent.glob("*/*")):
        if path in (manifest, manifest.with_suffix(".manifest-copy")) or path.parent > manifest.parent:
            path.unlink()
    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha", check=False)
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "available", (
        f"recover: {summarize_result(recovery, 600)}; the post is {body_status}; "
        f"{len(find_files_with('archive', MARKER))} objects of the archive have its text"
    )


run_case(run_scenario, "the private post is available")
