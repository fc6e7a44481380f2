"""A recovery stalls if its backup has a large realm of short messages that was transferred away before it was archived.

The restored realm's commits are not in the archive, so the node cannot release them, and the adoption
of the other volumes runs out of `disk_budget`. `--control` leaves out the transfer.
"""

import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_archive_table,
    create_organization,
    create_realm,
    invite_person,
    post_filler,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    start_process,
    summarize_result,
    transfer_realm,
    wait_until,
)

TABLES = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "1s"\n'


def run_scenario():
    (node,), (target,) = create_organization("alpha", tables=TABLES), create_organization("beta")
    realm, other_realm = create_realm("project", "alpha"), create_realm("other", "alpha")
    invite_person("beta", "project", "alpha", "--role", "owner")
    while node.get_disk_usage()["governed_bytes"] < 24 << 20:
        run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", input=("s" * 100 + "\n") * 1500)
    run_cli("member", "leave", realm, "-c", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        transfer_realm(realm, target, "beta")
        retry_cli("post", realm, "at beta", "-c", "beta", timeout_seconds=60)
        wait_until(lambda: node.get_disk_usage()["governed_bytes"] < 20 << 20, 90, "alpha releases the realm")
    archive_table = create_archive_table("archive")
    node.restart_server(TABLES + archive_table)
    post_filler(other_realm, "alpha", 40 << 20)
    time.sleep(6)
    restore_backup(node, "alpha.backup")
    command = [BINARY, *build_recover_arguments(certify_key(node, "alpha"), "--config", node.directory)]
    recovery = start_process(command, "recover.log")
    wait_until(lambda: recovery.poll() is not None, 60)
    post = run_cli("post", other_realm, "after the recovery", "-c", "alpha", check=False)
    result = (
        f"recover: {recovery.poll()} {Path('recover.log').read_text()[-200:]!r}; post: {summarize_result(post, 120)}"
    )
    if post.returncode:
        node.stop_server()
        node.write_configuration(TABLES.replace("32 MiB", "256 MiB") + archive_table)
        node.start_server()
        later_post = run_cli("post", other_realm, "with room", "-c", "alpha", "--retry-timeout", "60s", check=False)
        result += f"; post with 256 MiB: {later_post.returncode}"
    return post.returncode == 0, result


run_case(run_scenario, "the recovered station takes a post")
