"""A recovery omits an archived person whose administrator was revoked before the archive's first round.

Version 0.3.0 writes the backup and the archive. The administrator is later than the backup, so neither holds a live
grant of theirs. The control revokes the administrator after a round.
"""

import functools

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    run_case,
    run_cli,
    run_json,
    summarize_result,
)

EXPECTED = "bob can post within his administrator's scope after the recovery, and his revoked colleague cannot"


def run_scenario():
    alpha = Organization("alpha", binary=BINARY_0_3_0)
    (node,), root = alpha.nodes, ["--root-key", alpha.root_key_path]
    run_earlier_cli = functools.partial(run_cli, binary=BINARY_0_3_0)
    realm = create_realm("project", "alpha", binary=BINARY_0_3_0)
    node.run_command("station", "backup", "alpha.backup")
    run_earlier_cli("grant", "issue", "deputy", "-o", "deputy.json", "--action", "content", *root)
    for name in ("bob", "carol", "dave"):
        run_earlier_cli("grant", "issue", name, "-o", f"{name}.json", "--credential", "deputy.json")
    if not IS_CONTROL:
        run_earlier_cli("grant", "revoke", "deputy", *root)
    node.restart_server(create_archive_table("archive"))
    # Without partners, each wait archives the control realm.
    run_earlier_cli("grant", "revoke", "dave", "--wait")
    run_earlier_cli("grant", "revoke", "carol", "--wait")
    if IS_CONTROL:
        run_earlier_cli("grant", "revoke", "deputy", "--wait", *root)
    node.binary = BINARY
    alpha.restore_backup("alpha.backup")
    alpha.recover_station()
    statuses = [
        run_cli("grant", "list", "--credential", f"{name}.json", check=False).returncode for name in ("bob", "carol")
    ]
    run_cli("invite", "bob", realm, "-c", "alpha", check=False)
    post = run_cli(
        "post", realm, "after the recovery", "--credential", "bob.json", "--retry-timeout", "3s", check=False
    )
    scopes = [
        view["effective_scope"]["actions"] for view in run_json("grant", "list")["grants"] if view["name"] == "bob"
    ]
    has_passed = statuses == [0, 3] and post.returncode == 0 and scopes != ["any"]
    return has_passed, f"reads: {statuses}; bob's post: {summarize_result(post)}; scopes: {scopes}"


run_case(run_scenario, EXPECTED)
