"""A confirmed revocation is undone by a restore, although the station had a working archive for 15 s after it.

A revocation starts no round of archiving, and `interval` is 10 minutes by default. `--peer` has a connected member organization
instead of an archive. `--skip` makes that member unreachable during `recover --skip-unreachable`.
`--control` sets `interval = "2s"`.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    add_person,
    create_archive_table,
    create_organization,
    create_realm,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    summarize_result,
)

HAS_PEER, IS_SKIPPED = bool({"--peer", "--skip"} & set(sys.argv)), "--skip" in sys.argv


def run_scenario():
    nodes = create_organization(
        "alpha", tables="" if HAS_PEER else create_archive_table("archive", "2s" if IS_CONTROL else "10m")
    )
    add_person("dismissed", "alpha", nodes)
    realm = create_realm("project", "alpha", "dismissed")
    if HAS_PEER:
        (peer,) = create_organization("beta")
        create_realm("shared", "alpha", "beta", "dismissed")
    nodes[0].run_command("station", "backup", "alpha.backup")
    time.sleep(3)
    revocation = run_cli("grant", "revoke", "dismissed", "--credential", "alpha-admin.json")
    assert run_cli("post", realm, "denied", "-c", "dismissed", check=False).returncode == 3
    time.sleep(15)

    if IS_SKIPPED:
        peer.stop_server()
    restore_backup(nodes[0], "alpha.backup")
    recovery = recover_station(nodes[0], "alpha", *["--wait", 3, "--skip-unreachable"] * IS_SKIPPED)
    post = run_cli("post", realm, "after the revocation", "-c", "dismissed", "--retry-timeout", "10s", check=False)
    return post.returncode != 0, (
        f"revoke: {summarize_result(revocation, 60)}; recover: {summarize_result(recovery)}; "
        f"the revoked person's post: {summarize_result(post)}"
    )


run_case(run_scenario, "the revoked person's post does not commit")
