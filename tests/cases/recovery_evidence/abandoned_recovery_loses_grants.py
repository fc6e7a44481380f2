"""A recovery that is abandoned after its adoption makes the next one lose archived grants.

The first recovery skips a damaged manifest, and writes a supplement while it waits for gamma. The operator then repairs the
manifest and restores again. The supplement counts as the newest history, although that station never signed, and the grants
of other histories are ignored. With `--control` the first recovery skips nothing, and so writes nothing.
"""

from harness import (
    IS_CONTROL,
    add_person,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    transfer_realm,
    wait_until,
)

MARKER = "ARCHIVED-MESSAGE"


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (alpha,) = create_organization("alpha", tables=tables)
    (beta,), (gamma,) = create_organization("beta"), create_organization("gamma")
    realm, other_realm = create_realm("project", "alpha", "beta"), create_realm("other", "alpha", "gamma")
    alpha.run_command("station", "backup", "alpha.backup")

    def archive_post(realm, text):
        run_cli("post", realm, text, "-c", "alpha")
        wait_until(lambda: find_files_with("archive", text), 30, f"the archiving of {text}")

    archive_post(realm, MARKER)
    transfer_realm(realm, beta, "alpha")
    retry_cli("post", realm, "at beta", "-c", "alpha")
    wait_until(lambda: not find_files_with("archive", MARKER), 60, "the erasure of the archived post")
    add_person("carol", "alpha", [alpha])
    for index in range(2):
        archive_post(other_realm, f"AFTER-THE-GRANT-{index}")
    gamma.stop_server()
    alpha.kill_server()
    manifests = {path: path.read_bytes() for path in find_files_with("archive", "carol")}
    assert manifests, "no manifest has carol's grant"
    for path, content in manifests.items():
        path.write_bytes(bytes(len(content)))

    restore_backup(alpha, "alpha.backup")
    recover_station(alpha, "alpha", "--wait", 2, *["--skip-archive"] * (not IS_CONTROL), check=False)
    if not IS_CONTROL:
        path = wait_until(lambda: find_files_with("archive", MARKER), 60, "the supplement")[0]
        wait_until(lambda: list(path.parent.glob("0.[1-9]*-*.manifest")), 30, "the supplement's manifest")
    alpha.kill_server()
    for path, content in manifests.items():
        path.write_bytes(content)
    gamma.start_server()
    restore_backup(alpha, "alpha.backup")
    recover_station(alpha, "alpha")
    result = run_cli("realm", "create", "new", "-c", "carol", check=False)
    return result.returncode == 0, f"carol's new realm: {summarize_result(result)}"


run_case(run_scenario, "carol's archived grant is live after the second recovery")
