"""Recoveries with `--skip-archive` over damaged manifests."""

import glob
import shutil
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    invite_person,
    read_body_status,
    recover_station,
    run_cli,
    run_json,
    run_recovery,
    set_default_binary,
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


def recover_without_manifest(writer_binary=BINARY):
    """Recover over a damaged manifest that `writer_binary` wrote, with one revocation, or under --control one post.

    Return the body status of a later post, and the exit status of a post by a person who was revoked later.
    """
    set_default_binary(writer_binary)
    tables = '[storage]\nmin_local_history = "2s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    admin_options, grants = ["--credential", "alpha-admin.json", "--endpoint", node.url], {}
    for name in ("first", "second"):
        run_cli("grant", "issue", name, "-o", f"{name}.json", *admin_options)
        run_cli("context", "add", name, "--credential", f"{name}.json", "--endpoint", node.url)
        grants[name] = run_json("whoami", "-c", name)["grant_id"]
    for name in ("intact", "third"):
        run_cli("realm", "create", name, "-c", "alpha")
    invite_person("second", "intact", "alpha")
    time.sleep(5)
    node.run_command("station", "backup", "station.backup")
    _, post_manifest = archive_command("post", "third", "a post", "-c", "alpha")
    _, revocation_manifest = archive_command("grant", "revoke", grants["first"], "--wait", *admin_options)
    archive_command("grant", "revoke", grants["second"], "--wait", *admin_options)
    receipt, _ = archive_command("post", "intact", "a post", "-c", "alpha")

    node.kill_server()
    set_default_binary(BINARY)
    shutil.rmtree(node.directory / "data")
    (node.directory / "identity/heads.log").unlink()
    damaged_path = post_manifest if IS_CONTROL else revocation_manifest
    content = bytearray(damaged_path.read_bytes())
    content[len(content) // 2] ^= 1
    damaged_path.write_bytes(content)
    damaged_path.with_suffix(".manifest-copy").unlink(missing_ok=True)
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    recover_station(node, "alpha", "--skip-archive", "--wait", 5)
    status = read_body_status("intact", receipt["event_id"], "alpha")
    result = run_cli("post", "intact", "by a revoked key", "-c", "second", check=False)
    return status, result.returncode


def archive_post(realm, text, context):
    """Return the event id of a new post, once its volume is complete."""
    event_id = run_json("post", realm, text, "-c", context)["event_id"]
    directory = wait_until(lambda: find_files_with("archive", text), 30, f"{text} is archived")[0].parent
    wait_until(lambda: list(directory.glob("*.manifest")), 30, f"{directory} has a manifest")
    return event_id


def recover_posts(writer_binary, has_partner=False, has_new_signer=False, damage_manifest=Path.unlink):
    """Damage the manifests with a revocation and a post, and check that post and a later one.

    With `has_partner`, the revoked grant is younger than the backup, and another organization knows the revocation.
    With `has_new_signer`, the grant of the posts' author is younger than the backup.
    """
    set_default_binary(writer_binary)
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    admin_options = ["--credential", "alpha-admin.json", "--endpoint", node.url]

    def issue_grant(name):
        run_cli("grant", "issue", name, "-o", f"{name}.json", *admin_options)
        run_cli("context", "add", name, "--credential", f"{name}.json", "--endpoint", node.url)
        return name

    if has_partner:
        create_organization("beta")
        run_cli("realm", "create", "shared", "-c", "alpha")
        invite_person("beta", "shared", "alpha")
    issue_grant("old")
    node.run_command("station", "backup", "station.backup")
    old_manifests = set(list_manifests())
    revoked_grant = run_json("whoami", "-c", issue_grant("new") if has_partner else "old")["grant_id"]
    run_cli("grant", "revoke", revoked_grant, "--wait", *admin_options)
    author = issue_grant("author") if has_new_signer else "alpha"
    realm = run_json("realm", "create", "private", "-c", author)["realm"]
    if has_new_signer:
        invite_person("alpha", realm, author)
    event_ids = [archive_post(realm, "FIRST-POST", author)]
    damaged_manifests = set() if IS_CONTROL else set(list_manifests()) - old_manifests
    event_ids.append(archive_post(realm, "SECOND-POST", author))

    node.kill_server()
    set_default_binary(BINARY)
    shutil.rmtree(node.directory / "data")
    for path in damaged_manifests:
        damage_manifest(path)
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    recovery = recover_station(node, "alpha", "--skip-archive", "--wait", 5, check=False)
    run_recovery(node, *glob.glob("key-*.json"))
    statuses = [read_body_status(realm, event_id, "alpha") for event_id in event_ids]
    return statuses == ["available"] * 2, f"{statuses=}; station recover printed {recovery.stderr!r}"
