"""Opens the frozen work directories in tests/fixtures, which earlier releases wrote.

A fixture is the image of a file system, because a node treats copied files as a restored disk. Its nodes therefore start
as after an upgrade in place and a reboot. They keep their ports, so the case needs its own network namespace.
"""

import json
import os
import shutil
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from harness.child_processes import run_program
from harness.clocks import build_faketime_environment
from harness.environment import PROJECT_DIRECTORY, WORK_DIRECTORY
from harness.nodes import Node
from harness.organizations import Organization
from harness.ports import candidate_ports
from harness.volumes import mount_file_system

FIXTURE_DIRECTORY = PROJECT_DIRECTORY / "tests/fixtures"
IMAGE_NAME, INDEX_NAME = "volume.img", "fixture.json"
NODE_ATTRIBUTES = ["name", "peer_port", "client_port", "url", "base_configuration"]
ORGANIZATION_ATTRIBUTES = ["name", "person_reference", "root_key_path", "next_root_key_path"]
# Station time never goes back, so a fixture must be older than the clock of every machine that opens it.
WRITING_UNIX_SECONDS = 1_736_000_000


def set_fixture_clock(elapsed_seconds):
    """Start the clock of later child processes `elapsed_seconds` after the fixtures' time, and return that time."""
    unix_seconds = WRITING_UNIX_SECONDS + elapsed_seconds
    os.environ.update(build_faketime_environment(FAKETIME=f"{unix_seconds - int(time.time()):+}"))
    return unix_seconds


def load_node(attributes):
    node = Node(attributes.pop("name"))
    vars(node).update(attributes)
    candidate_ports[:] = [port for port in candidate_ports if port not in (node.peer_port, node.client_port)]
    return node


class StoredOrganization(Organization):
    """An organization of a fixture. Its nodes are stopped, and run the binary under test."""

    def __init__(self, attributes):
        vars(self).update(attributes, tables="", prepare_node=None, binary=None, create_node=Node, worker_threads=2)
        self.nodes = list(map(load_node, attributes["nodes"]))


def open_fixture(name):
    """Fill the work directory from `name`.tar.xz. The result has each organization and value as an attribute."""
    image_directory, volume = Path(tempfile.mkdtemp()), WORK_DIRECTORY / "fixture-volume"
    run_program(["tar", "-xJmf", FIXTURE_DIRECTORY / f"{name}.tar.xz", "-C", image_directory])
    mount_file_system(volume, "-o", "loop,noinit_itable", image_directory / IMAGE_NAME)
    index = json.loads((volume / INDEX_NAME).read_text())
    for path in volume.rglob("*.toml"):
        path.write_text(path.read_text().replace(index["work_directory"], str(WORK_DIRECTORY)))
    for path in volume.iterdir():
        if (path / "node.toml").exists():
            (WORK_DIRECTORY / path.name).symlink_to(path)
        else:
            shutil.move(path, WORK_DIRECTORY)
    organizations = {attributes["name"]: StoredOrganization(attributes) for attributes in index["organizations"]}
    return SimpleNamespace(**organizations, **index["values"])
