"""Freezes the work directory of a script in tests/fixtures. Only `tests/fixtures/write` runs those scripts."""

import json
import os
import sys
import tempfile
from pathlib import Path

from harness.child_processes import kill_processes, run_program
from harness.environment import WORK_DIRECTORY
from harness.fixtures import (
    FIXTURE_DIRECTORY,
    IMAGE_NAME,
    INDEX_NAME,
    NODE_ATTRIBUTES,
    ORGANIZATION_ATTRIBUTES,
    set_fixture_clock,
)
from harness.outcome import run_with_cleanup

RELEASES_DIRECTORY = Path(os.environ["REALMLOG_RELEASES_DIRECTORY"])
RELEASE_0_1, RELEASE_0_2_0, RELEASE_0_3_0, RELEASE_6391EE76 = (
    RELEASES_DIRECTORY / commit / "realmlog" for commit in ("747dab0", "3790743", "e6fd68b1", "6391ee76")
)


def select_attributes(source, names):
    return {name: getattr(source, name) for name in names}


def describe_organization(organization):
    nodes = [select_attributes(node, NODE_ATTRIBUTES) for node in organization.nodes]
    return select_attributes(organization, ORGANIZATION_ATTRIBUTES) | {"nodes": nodes}


def write_fixture(write_files):
    """Freeze what `write_files` leaves. It returns a list of `Organization`s and a dictionary of JSON values.

    Nodes that still run are killed.
    """
    output_path = FIXTURE_DIRECTORY / f"{Path(sys.argv[0]).stem}.tar.xz"
    if output_path.exists():
        sys.exit(f"{output_path} exists; a fixture is never written again")
    image_path = Path(tempfile.mkdtemp()) / IMAGE_NAME
    mkfs_options = ["-m", 0, "-N", 8192, "-O", "^has_journal,^resize_inode", "-E", "lazy_itable_init=1"]
    run_program(["mkfs.ext4", "-q", *mkfs_options, image_path, "2G"])
    run_program(["mount", "-o", "loop,noinit_itable", image_path, WORK_DIRECTORY])
    os.chdir(WORK_DIRECTORY)
    set_fixture_clock(0)

    def write_archive():
        organizations, values = write_files()
        kill_processes()
        index = {"organizations": list(map(describe_organization, organizations)), "values": values}
        Path(INDEX_NAME).write_text(json.dumps(index | {"work_directory": str(WORK_DIRECTORY)}))
        for path in WORK_DIRECTORY.glob("*.log"):
            path.unlink()
        os.chdir("/")
        os.sync()
        run_program(["fstrim", WORK_DIRECTORY])
        run_program(["umount", WORK_DIRECTORY])
        run_program(["fallocate", "--dig-holes", image_path])
        run_program(["tar", "-cSf", output_path, "-I", "xz -9e", "-C", image_path.parent, IMAGE_NAME])

    run_with_cleanup(write_archive)
    print(f"wrote {output_path}: {output_path.stat().st_size} bytes")
