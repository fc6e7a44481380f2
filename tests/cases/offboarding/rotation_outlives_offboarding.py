"""A new key survives a command that revokes all keys of its person, if the commands overlap.

Promise: AUTH-15. A proxy holds the first control event of one command until the other command has finished. In the
control, the command that issues the key finishes before the other starts.
"""

import shutil
import threading
from pathlib import Path

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, run_json

EXPECTED = "no new key works after the revoking command has succeeded"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_overlapping_commands(node, outer, inner):
    results, lock = {}, threading.Lock()

    def select_fault(path, body):
        if path == "/v1/control/events":
            with lock:
                if not results:
                    results[inner] = run_cli(*inner, *ADMINISTRATOR)

    proxy = FaultProxy(node, select_fault)
    results[outer] = run_cli(*outer, *ADMINISTRATOR, "--endpoint", proxy.url, check=False)
    return results


def build_command(kind, name, key_path):
    if kind == "rotate-key":
        public_key = run_json("key", "generate", key_path)["public_key"]
        return "person", kind, name, "--public-key", public_key, "-o", f"{key_path}.bundle"
    if kind == "renew":
        return "grant", kind, shutil.copy(f"{name}.json", key_path)
    return "person" if kind == "offboard" else "grant", kind, name


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    live_names = []
    for kinds in ("rotate-key", "offboard"), ("renew", "offboard"), ("renew", "revoke"), ("renew", "rotate-key"):
        for step in (1, -1):
            name = f"{kinds[::step][1]}-during-{kinds[::step][0]}"
            key_path = f"{name}-new.json"
            run_cli("grant", "issue", name, "-o", f"{name}.json", "--lifetime", "30d", *ADMINISTRATOR)
            issue, revoke = build_command(kinds[0], name, key_path), build_command(kinds[1], name, f"{name}-kept.json")
            if IS_CONTROL:
                results = {command: run_cli(*command, *ADMINISTRATOR) for command in (issue, revoke)}
            else:
                results = run_overlapping_commands(node, *(issue, revoke)[::step])
            assert results[revoke].returncode == 0 and results[issue].returncode in (0, 3), results
            if Path(f"{key_path}.bundle").exists():
                run_cli("key", "install", key_path, f"{key_path}.bundle")
            if run_cli("realm", "create", name, "--credential", key_path, check=False).returncode == 0:
                live_names.append(name)
    return not live_names, f"live keys: {live_names}"


run_case(run_scenario, EXPECTED)
