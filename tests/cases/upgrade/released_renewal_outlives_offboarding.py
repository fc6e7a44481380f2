"""A `grant renew` of version 0.2.0 that overlaps an offboarding leaves the person a live key.

Promise: AUTH-15. One proxy holds the renewal's grant until the offboarding has finished. Another holds its request for
a basis until the offboarding has revoked the keys. The control renews before the offboarding.
"""

import os
import threading

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, start_process

EXPECTED = "no renewed key works after the offboarding"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def is_renewed_key_live(node, name, held_path, releasing_path):
    run_cli("grant", "issue", name, "-o", f"{name}.json", "--lifetime", "30d", *ADMINISTRATOR)
    is_held, is_released = threading.Event(), threading.Event()

    def hold_request(path, body):
        if path == held_path:
            is_held.set()
            is_released.wait()

    options = ["--endpoint", FaultProxy(node, hold_request).url, *ADMINISTRATOR]
    command = [os.environ["REALMLOG_RELEASED_BINARY"], "grant", "renew", f"{name}.json", *options]
    renewal = start_process(command, f"{name}.log")
    assert is_held.wait(30)

    def finish_renewal():
        is_released.set()
        renewal.wait()

    if IS_CONTROL:
        finish_renewal()
    proxy = FaultProxy(node, lambda path, body: finish_renewal() if path.split("?")[0] == releasing_path else None)
    result = run_cli("person", "offboard", name, "--endpoint", proxy.url, *ADMINISTRATOR, check=False)
    assert result.returncode == 0 or "during the offboarding" in result.stderr, result
    finish_renewal()
    return run_cli("realm", "create", name, "--credential", f"{name}.json", check=False).returncode == 0


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    orders = {"late-grant": ("/v1/control/events", None), "late-basis": ("/v1/control/head", "/v1/realm-list")}
    live_names = [name for name, paths in orders.items() if is_renewed_key_live(node, name, *paths)]
    return not live_names, f"live keys: {live_names}"


run_case(run_scenario, EXPECTED)
