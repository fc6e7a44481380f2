"""Creates organizations in one consortium, and enrols their persons."""

import json
import signal
import time
from pathlib import Path

from harness.cli import run_cli
from harness.nodes import Node, list_endpoint_options, start_servers, stop_servers
from harness.recovery import certify_key, restore_backup, run_recovery


class Station:
    """The running nodes of a new organization, whose administrator has the credential file `NAME-admin.json`.

    `tables` is appended to each node.toml. `prepare_node(node)` runs before a node's first start.
    `create_node(directory)` replaces `Node`. `worker_threads=None` keeps the server's default of one per core.
    """

    def __init__(
        self, name, node_count=1, tables="", prepare_node=None, binary=None, create_node=Node, worker_threads=2
    ):
        self.name, self.nodes, self.tables, self.prepare_node = name, [], tables, prepare_node
        self.binary, self.create_node, self.worker_threads = binary, create_node, worker_threads
        self.root_key_path, self.next_root_key_path = f"{name}-keys/root.key", f"{name}-keys/next-root.key"
        if not Path("consortium.json").exists():
            run_cli("consortium", "create", binary=binary)
        for _ in range(node_count):
            self.add_node()
        run_cli("consortium", "admit", f"{name}-keys/membership-request.json", "--name", name, binary=binary)
        self.nodes[0].run_command("consortium", "join", "consortium.json")
        options = ["--root-key", self.root_key_path, "-o", f"{name}-admin.json", *self.list_endpoint_options()]
        run_cli("grant", "issue", "admin", *options, binary=binary)

    def add_node(self):
        """Create the first node or join another one, and return it once it is ready."""
        node = self.create_node(f"{self.name}{len(self.nodes)}")
        node.binary, node.worker_threads = self.binary, self.worker_threads
        if self.nodes:
            arguments = ["node", "join", "--token", self.nodes[0].run_command("node", "invite").stdout.split()[0]]
        else:
            consortium_key = json.loads(Path("consortium.json").read_text())["consortium_key"]
            arguments = ["init", "--consortium-key", consortium_key, "--key-directory", f"{self.name}-keys"]
        run_cli(*arguments, *node.list_setup_options(), binary=self.binary)
        node.write_configuration(self.tables)
        if self.prepare_node:
            self.prepare_node(node)
        node.start_server()
        node.wait_until_ready(60)
        self.nodes.append(node)
        return node

    def list_endpoint_options(self):
        return list_endpoint_options(self.nodes)

    def start_servers(self):
        start_servers(self.nodes)

    def stop_servers(self, signal_number=signal.SIGTERM):
        stop_servers(self.nodes, signal_number)

    def certify_key(self, *options):
        return certify_key(self.nodes[0], self.name, *options, root_key_path=self.root_key_path)

    def rotate_station_key(self):
        self.nodes[0].run_command("station", "install-key", self.certify_key())

    def rotate_root_key(self):
        self.root_key_path = self.next_root_key_path
        self.next_root_key_path = f"{self.name}-keys/root-{time.monotonic_ns()}.key"
        self.nodes[0].run_command("station", "install-key", self.certify_key("--rotate-root", self.next_root_key_path))

    def restore_backup(self, backup_path):
        restore_backup(self.nodes[0], backup_path, self.nodes[1:])

    def recover_station(self, *options, **run_options):
        return run_recovery(self.nodes[0], self.certify_key(), *options, **run_options)


class Organization(Station):
    """A station with the contexts `NAME-admin`, which is the default, and `NAME` for a person of that name."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        add_context(f"{self.name}-admin", self.nodes, self.binary)
        self.person_reference = self.add_person(self.name, binary=self.binary)

    def add_person(self, context, *options, binary=None):
        """Enrol a person, save the context `context`, and return `PERSON_ID@ORGANIZATION`."""
        add_person(context, self.name, self.nodes, *options, binary=binary)
        return get_person_reference(context, binary)


def create_organization(name, *arguments, **options):
    """Return the nodes of a new `Station`. The context `name` belongs to a person whose name is "person"."""
    station = Station(name, *arguments, **options)
    add_person(name, name, station.nodes, person_name="person", binary=station.binary)
    return station.nodes


def add_context(context, nodes, binary=None):
    """Save the context `context` with the credential file `context`.json."""
    run_cli("context", "add", context, "--credential", f"{context}.json", *list_endpoint_options(nodes), binary=binary)


def add_person(context, organization, nodes, *options, person_name=None, binary=None):
    """Enrol a person in `organization`, and save the credential `context`.json and the context `context`."""
    issuer_options = ["--credential", f"{organization}-admin.json", *list_endpoint_options(nodes)]
    run_cli("grant", "issue", person_name or context, "-o", f"{context}.json", *issuer_options, *options, binary=binary)
    add_context(context, nodes, binary)


def get_person_reference(context, binary=None):
    return run_cli("whoami", "-c", context, binary=binary).stdout.splitlines()[0]
