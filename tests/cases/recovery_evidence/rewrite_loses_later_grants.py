"""A recovery that is begun again after an interrupted one loses the grants of intact volumes.

OPS-28; archive.md (grants come back from the archive). The first attempt archives commits again under its own key
epoch. The second takes those volumes for the newest history, and ignores all grants of the real one.
Both start from the backup. `--control` interrupts the first attempt before it has skipped the damage.
"""

import time

from harness import (
    BINARY,
    IS_CONTROL,
    add_person,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
    invite_person,
    post_filler,
    read_body_status,
    restore_backup,
    run_case,
    run_cli,
    start_process,
    summarize_result,
    wait_until,
)
from harness.scenarios.manifest_damage import archive_post, create_tables, flip_bit, list_manifests


def run_scenario():
    tables = create_tables('disk_budget = "32 MiB"\ncheckpoint_interval_seconds = 1\n')
    (node,) = create_organization("alpha", tables=tables)
    realm, damaged_realm = create_realm("intact", "alpha"), create_realm("damaged", "alpha")
    archive_post(realm, "BEFORE-THE-BACKUP")
    node.run_command("station", "backup", "alpha.backup")
    _, manifest_path = archive_post(damaged_realm, "AFTER-THE-BACKUP")
    post_filler(realm, "alpha", 44 << 20)
    add_person("late", "alpha", [node])
    invite_person("late", "intact", "alpha")
    receipt, _ = archive_post(realm, "AFTER-THE-FILLER", "late")
    node.kill_server()
    flip_bit(manifest_path.with_suffix(".commits"), 100)

    old_manifests = list_manifests()
    restore_backup(node, "alpha.backup")
    key_path, options = certify_key(node, "alpha"), ["--skip-archive", "--wait", 5, "--config", node.directory]
    recovery = start_process([BINARY, *build_recover_arguments(key_path, *options)], "recover.log")
    if IS_CONTROL:
        time.sleep(2)
    else:
        wait_until(lambda: len(list_manifests() - old_manifests) > 1, 60, "the adoption writes volumes", 0.02)
    node.kill_server()
    recovery.kill()
    restore_backup(node, "alpha.backup")
    key_path = certify_key(node, "alpha")
    recovery = run_cli(*build_recover_arguments(key_path, *options), check=False)
    wait_until(lambda: read_body_status(realm, receipt["event_id"], "alpha") == "available", 60)
    status = read_body_status(realm, receipt["event_id"], "alpha")
    post = run_cli("post", realm, "after the recovery", "-c", "late", check=False)
    return status == "available" and post.returncode == 0, (
        f"the last post is {status}; its author's next post: {summarize_result(post)}; "
        f"recover: {summarize_result(recovery, 500)}"
    )


run_case(run_scenario, "the recovery returns the last post and its author's grant, which are in intact volumes")
