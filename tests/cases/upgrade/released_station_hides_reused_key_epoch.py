"""A second recovery from one backup and one `identity/` reuses a key epoch unnoticed, and a realm refuses its writes.

That realm's station runs version 0.2.0 and has been recovered from its archive in between, so it reports nothing of the
first key. `--control` omits that recovery.
"""

import contextlib
import os
import shutil
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    set_default_binary,
    summarize_result,
    wait_until,
)

MARKER = "UNDER-THE-FIRST-KEY"


@contextlib.contextmanager
def use_released_binary():
    set_default_binary(os.environ["REALMLOG_RELEASED_BINARY"])
    yield
    set_default_binary(BINARY)


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (alpha,) = create_organization("alpha")
    with use_released_binary():
        (beta,) = create_organization("beta", tables=tables)
    realm = create_realm("project", "beta", "alpha")
    wait_until(lambda: list(Path("archive").rglob("*.manifest")), 30, "the first volume")
    alpha.run_command("station", "backup", "alpha.backup")
    with use_released_binary():
        beta.run_command("station", "backup", "beta.backup")
    shutil.copytree(alpha.directory / "identity", "alpha-identity")

    def restore_server():
        alpha.kill_server()
        shutil.rmtree(alpha.directory / "identity")
        shutil.copytree("alpha-identity", alpha.directory / "identity")
        restore_backup(alpha, "alpha.backup")

    restore_server()
    recover_station(alpha, "alpha")
    retry_cli("post", realm, MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with("archive", MARKER), 60, "the archiving of the post")
    alpha.kill_server()
    if not IS_CONTROL:
        with use_released_binary():
            restore_backup(beta, "beta.backup")
            recover_station(beta, "beta", "--wait", 3, "--skip-unreachable")

    restore_server()
    recovery = recover_station(alpha, "alpha", check=False)
    if recovery.returncode:
        assert "new key" in recovery.stderr, summarize_result(recovery)
        recover_station(alpha, "alpha")
    post = run_cli("post", realm, "after the second recovery", "-c", "alpha", check=False)
    return post.returncode == 0, f"the post: {summarize_result(post)}"


run_case(run_scenario, "alpha's members can write once `station recover` has succeeded")
