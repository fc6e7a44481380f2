"""The procedure of docs/recovery.md: restore a backup, certify a new key, and run `station recover`."""

import json
import shutil
import signal
import time
from pathlib import Path

from harness.cli import run_cli
from harness.environment import BINARY
from harness.nodes import start_servers, stop_servers
from harness.waiting import wait_until


def restore_backup(node, backup_path, siblings=()):
    """Kill `node` and its `siblings`, delete their data directories, restore `backup_path` on `node` and start all."""
    nodes = [node, *siblings]
    stop_servers(nodes, signal.SIGKILL)
    for stopped_node in nodes:
        shutil.rmtree(stopped_node.data_directory)
    node.run_command("station", "restore", backup_path)
    start_servers(nodes)
    wait_until(lambda: node.get_operator_json("/status")["consensus"]["needs_forced_recovery"], 15)


def certify_key(node, name, *options, root_key_path=None):
    """Run `station request-key`, and `station certify` with `options`. Return the path of the new key file."""
    suffix = time.monotonic_ns()
    request_path, key_path = f"request-{suffix}.json", f"key-{suffix}.json"
    node.retry_command("station", "request-key", "--output", request_path)
    options = ["--root-key", root_key_path or f"{name}-keys/root.key", "--output", key_path, *options]
    run_cli("station", "certify", request_path, *options, binary=node.binary)
    return key_path


def sign_members(key_path, binary=BINARY):
    """Run `consortium sign-members` for the key in `key_path`. Return the path of the member list."""
    certificate_id = json.loads(Path(key_path).read_text())["certificate_id"]
    members_path = f"members-{time.monotonic_ns()}.json"
    run_cli("consortium", "sign-members", certificate_id, "--output", members_path, binary=binary)
    return members_path


def build_recover_arguments(key_path, *options):
    """Return the arguments of `station recover`, with a member list. Every case builds that command here."""
    # A released binary writes no certificate id, and takes no member list.
    if "certificate_id" not in json.loads(Path(key_path).read_text()):
        return ["station", "recover", key_path, *options]
    return ["station", "recover", key_path, "--members", sign_members(key_path), *options]


def run_recovery(node, *arguments, **run_options):
    """Run `station recover` at `node`. The first of `arguments` is the key file."""
    return node.run_command(*build_recover_arguments(*arguments), **run_options)


def count_unreported_organizations(node):
    """Return how many organizations the recovery at `node` waits for, which is 0 after its end."""
    recovery = node.get_operator_json("/station/status")["recovery"]
    return len(recovery["unreported_organizations"]) if recovery else 0


def recover_station(node, name, *options, counter=None, **run_options):
    """Certify a new key of the organization `name`, and run `station recover` with it and `options`."""
    key_path = certify_key(node, name, *([] if counter is None else ["--counter", counter]))
    return run_recovery(node, key_path, *options, **run_options)
