"""A station that boots from block-level snapshots deletes every volume that was archived after them.

The nodes run for 10 s without --restored, as under systemd after a virtual machine is restored, and get no client request.
The operator then follows the documented recovery. With --control the first start already has --restored.
The environment variable NODE_COUNT sets the size of the station, 3 by default.
"""

import os
import re
import shutil
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    enable_archive,
    find_files_with,
    post_message,
    run_case,
    run_cli,
    run_recovery,
    wait_until,
)

EXPECTED = "no archived object is deleted, and `station recover` returns all 6 confirmed posts from the archive"
POST_COUNT = 6


def list_objects(archive_directory):
    return {path for path in archive_directory.rglob("*") if path.suffix in (".commits", ".messages", ".manifest")}


def restore_block_snapshot(image_directory, node_directory):
    """Restore the content of `image_directory` and keep the inodes of existing files, as a block-level snapshot does."""
    for marker in node_directory.rglob("position-*"):
        (old_marker,) = image_directory.rglob("position-*")
        marker.rename(marker.with_name(old_marker.name))
    for path in list(node_directory.rglob("*")):
        if path.is_file() and not (image_directory / path.relative_to(node_directory)).exists():
            path.unlink()
    for source in image_directory.rglob("*"):
        target = node_directory / source.relative_to(image_directory)
        if source.is_file() and not (target.exists() and target.read_bytes() == source.read_bytes()):
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(source.read_bytes())


def start_nodes(nodes, *arguments):
    for node in nodes:
        node.start_server(*arguments)


def stop_nodes(nodes):
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.process.wait()


def run_scenario():
    nodes = create_organization("alpha", int(os.getenv("NODE_COUNT", "3")), worker_threads=None)
    archive_directory = enable_archive(nodes)
    run_cli("realm", "create", "project", "-c", "alpha")
    post_message("project", "post-before-the-snapshot")
    wait_until(lambda: find_files_with(archive_directory, "post-before-the-snapshot"), 60, "the first post is archived")
    time.sleep(2)
    stop_nodes(nodes)
    for node in nodes:
        shutil.copytree(node.directory, f"{node.directory}-image")
    start_nodes(nodes)
    nodes[0].wait_until_ready()

    for index in range(POST_COUNT):
        post_message("project", f"confirmed-post-{index}")
        wait_until(
            lambda: find_files_with(archive_directory, f"confirmed-post-{index}"), 60, f"post {index} is archived"
        )
    time.sleep(2)
    stop_nodes(nodes)
    archived_objects = list_objects(archive_directory)

    for node in nodes:
        restore_block_snapshot(Path(f"{node.directory}-image"), node.directory)
    if not IS_CONTROL:
        start_nodes(nodes)
        time.sleep(10)
        stop_nodes(nodes)
    deleted_count = len(archived_objects - list_objects(archive_directory))

    start_nodes(nodes, "--restored")
    time.sleep(6)
    nodes[0].run_command("station", "request-key", "--output", "request.json")
    run_cli("station", "certify", "request.json", "--root-key", "alpha-keys/root.key", "--output", "key.json")
    recovery = run_recovery(nodes[0], "key.json", check=False)
    listing = run_cli("events", "project", "--retry-timeout", "10s", "-c", "alpha", check=False)
    readable_count = len(set(re.findall(r"confirmed-post-\d", listing.stdout)))
    actual = (
        f"{deleted_count} of {len(archived_objects)} archived objects were deleted; `station recover` has exit status "
        f"{recovery.returncode}; {readable_count} posts are readable; "
        f"the archive still contains one: {bool(find_files_with(archive_directory, 'confirmed-post-'))}"
    )
    return readable_count == POST_COUNT and deleted_count == 0, actual


run_case(run_scenario, EXPECTED)
