"""The procedure of docs/recovery.md: restore a backup, certify a new key, and run `station recover`."""

import shutil
import signal
import time

from harness.cli import run_cli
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


def build_recover_arguments(*arguments):
    """Return the arguments of `station recover`. Every case builds that command here."""
    return ["station", "recover", *arguments]


def run_recovery(node, *arguments, **run_options):
    """Run `station recover` at `node`. The first of `arguments` is the key file."""
    return node.run_command(*build_recover_arguments(*arguments), **run_options)


def recover_station(node, name, *options, counter=None, **run_options):
    """Certify a new key of the organization `name`, and run `station recover` with it and `options`."""
    key_path = certify_key(node, name, *([] if counter is None else ["--counter", counter]))
    return run_recovery(node, key_path, *options, **run_options)
