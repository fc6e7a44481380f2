"""A recovery with `--skip-archive` as on a new machine, without `heads.log`."""

import support
from support import *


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
    support.BINARY = writer_binary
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
    support.BINARY = BINARY
    shutil.rmtree(node.directory / "data")
    (node.directory / "identity/heads.log").unlink()
    damaged_path = post_manifest if IS_CONTROL else revocation_manifest
    content = bytearray(damaged_path.read_bytes())
    content[len(content) // 2] ^= 1
    damaged_path.write_bytes(content)
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    recover_station([node], "alpha", "--skip-archive", "--wait", 5)
    status = read_body_status("intact", receipt["event_id"], "alpha")
    result = run_cli("post", "intact", "by a revoked key", "-c", "second", check=False)
    return status, result.returncode
