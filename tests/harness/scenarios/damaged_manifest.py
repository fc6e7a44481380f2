"""Recoveries with `--skip-archive` over damaged manifests."""

import glob
import shutil
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    invite_person,
    read_body_status,
    recover_station,
    run_cli,
    run_json,
    run_recovery,
    wait_for_manifest,
    wait_until,
)

EXPECTED = "the commits in intact objects are recovered"


def list_manifests():
    return sorted(Path("archive").rglob("*.manifest"))


def archive_command(*arguments):
    """Run a command, and return its JSON output and the manifest of the volume that it causes."""
    count = len(list_manifests())
    output = run_json(*arguments)
    wait_until(lambda: len(list_manifests()) > count, 20, "a new volume")
    time.sleep(1)
    return output, list_manifests()[count]


def archive_revocations():
    """Archive a post, two revocations and another post after a backup. Return the arguments of a fixture."""
    tables = '[storage]\nmin_local_history = "2s"\n' + create_archive_table("archive", "1s")
    alpha = Organization("alpha", tables=tables)
    grants = {}
    for name in ("first", "second"):
        alpha.add_person(name)
        grants[name] = run_json("whoami", "-c", name)["grant_id"]
    for name in ("intact", "third"):
        run_cli("realm", "create", name, "-c", "alpha")
    invite_person("second", "intact", "alpha")
    time.sleep(5)
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    _, post_manifest = archive_command("post", "third", "a post", "-c", "alpha")
    _, revocation_manifest = archive_command("grant", "revoke", grants["first"], "--wait", "-c", "alpha-admin")
    archive_command("grant", "revoke", grants["second"], "--wait", "-c", "alpha-admin")
    receipt, _ = archive_command("post", "intact", "a post", "-c", "alpha")
    alpha.nodes[0].kill_server()
    manifests = {"post_manifest": str(post_manifest), "revocation_manifest": str(revocation_manifest)}
    return [alpha], {"event_id": receipt["event_id"], **manifests}


def restore_station(node):
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "station.backup")
    node.start_server()


def recover_without_manifest(history):
    """Recover the `history` of `archive_revocations` over the damaged manifest of a revocation, or under --control a post.

    Return the body status of a later post, and the exit status of a post by a person who was revoked later.
    """
    (node,) = history.alpha.nodes
    (node.directory / "identity/heads.log").unlink()
    damaged_path = Path(history.post_manifest if IS_CONTROL else history.revocation_manifest)
    content = bytearray(damaged_path.read_bytes())
    content[len(content) // 2] ^= 1
    damaged_path.write_bytes(content)
    damaged_path.with_suffix(".manifest-copy").unlink(missing_ok=True)
    restore_station(node)
    recover_station(node, "alpha", "--skip-archive", "--wait", 5)
    status = read_body_status("intact", history.event_id, "alpha")
    result = run_cli("post", "intact", "by a revoked key", "-c", "second", check=False)
    return status, result.returncode


def archive_post(realm, text, context):
    """Return the event id of a new post, once its volume is complete."""
    event_id = run_json("post", realm, text, "-c", context)["event_id"]
    wait_for_manifest(text)
    return event_id


def archive_posts(has_partner=False, has_new_signer=False, revokes_signer=False):
    """Archive a revocation and two posts after a backup. Return the arguments of a fixture.

    With `has_partner`, the revoked grant is younger than the backup, and another organization knows the revocation.
    With `has_new_signer`, the grant of the posts' author is younger than the backup. `revokes_signer` ends it afterwards.
    """
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    organizations = [alpha := Organization("alpha", tables=tables)]

    def issue_grant(name):
        alpha.add_person(name)
        return name

    if has_partner:
        organizations.append(Organization("beta"))
        run_cli("realm", "create", "shared", "-c", "alpha")
        invite_person("beta", "shared", "alpha")
    issue_grant("old")
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    old_manifests = set(list_manifests())
    revoked_grant = run_json("whoami", "-c", issue_grant("new") if has_partner else "old")["grant_id"]
    run_cli("grant", "revoke", revoked_grant, "--wait", "-c", "alpha-admin")
    author = issue_grant("author") if has_new_signer else "alpha"
    realm = run_json("realm", "create", "private", "-c", author)["realm"]
    if has_new_signer:
        invite_person("alpha", realm, author)
    event_ids = [archive_post(realm, "FIRST-POST", author)]
    manifests = sorted(map(str, set(list_manifests()) - old_manifests))
    event_ids.append(archive_post(realm, "SECOND-POST", author))
    if revokes_signer:
        archive_command("grant", "revoke", run_json("whoami", "-c", author)["grant_id"], "--wait", "-c", "alpha-admin")
    return organizations, {"realm": realm, "event_ids": event_ids, "manifests": manifests}


def recover_posts(history, damage_manifest=Path.unlink):
    """Damage the manifests with the revocation and the first post in the `history` of `archive_posts`, and check both posts."""
    (node,) = history.alpha.nodes
    for path in [] if IS_CONTROL else history.manifests:
        damage_manifest(Path(path))
    restore_station(node)
    recovery = recover_station(node, "alpha", "--skip-archive", "--wait", 5, check=False)
    run_recovery(node, *glob.glob("key-*.json"))
    statuses = [read_body_status(history.realm, event_id, "alpha") for event_id in history.event_ids]
    return statuses == ["available"] * 2, f"{statuses=}; station recover printed {recovery.stderr!r}"
