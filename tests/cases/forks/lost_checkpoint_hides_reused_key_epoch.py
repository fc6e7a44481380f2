"""A second recovery from one backup and one `identity/` reuses a key epoch unnoticed, and a realm refuses its writes.

That realm's station has been recovered from its archive in between, so it reports no checkpoint of the first key.
`--control` omits that recovery.
"""

import shutil
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    wait_for_manifest,
    wait_until,
)

MARKER = "UNDER-THE-FIRST-KEY"


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (alpha,), (beta,) = create_organization("alpha"), create_organization("beta", tables=tables)
    realm = create_realm("project", "beta", "alpha")
    wait_until(lambda: list(Path("archive").rglob("*.manifest")), 30, "the first volume")
    alpha.run_command("station", "backup", "alpha.backup")
    beta.run_command("station", "backup", "beta.backup")
    shutil.copytree(alpha.directory / "identity", "alpha-identity")

    def restore_server():
        alpha.kill_server()
        shutil.rmtree(alpha.directory / "identity")
        shutil.copytree("alpha-identity", alpha.directory / "identity")
        restore_backup(alpha, "alpha.backup")

    restore_server()
    recover_station(alpha, "alpha", counter=1)
    retry_cli("post", realm, MARKER, "-c", "alpha")
    wait_for_manifest(MARKER)
    alpha.kill_server()
    if not IS_CONTROL:
        restore_backup(beta, "beta.backup")
        recover_station(beta, "beta", "--wait", 3, "--skip-unreachable", "--reopen-all")

    restore_server()
    recovery = recover_station(alpha, "alpha", counter=1, check=False)
    if recovery.returncode:
        assert "new key" in recovery.stderr, summarize_result(recovery)
        recover_station(alpha, "alpha")
    post = run_cli("post", realm, "after the second recovery", "-c", "alpha", check=False)
    return post.returncode == 0, f"the post: {summarize_result(post)}"


run_case(run_scenario, "alpha's members can write once `station recover` has succeeded")
