"""A `grant renew` of version 0.2.0 restores a person whose whole offboarding runs between its check and its signature.

Promise: AUTH-15. A proxy holds the renewal's request for a basis. The control renews before the offboarding.
"""

import functools
import os

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, start_process

ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("grant", "issue", "leaver", "-o", "leaver.json", "--lifetime", "30d", *ADMINISTRATOR)

    @functools.cache
    def offboard_person():
        run_cli("person", "offboard", "leaver", *ADMINISTRATOR)

    held_path = None if IS_CONTROL else "/v1/control/head"
    proxy = FaultProxy(node, lambda path, body: offboard_person() if path == held_path else None)
    command = [os.environ["REALMLOG_RELEASED_BINARY"], "grant", "renew", "leaver.json", "--endpoint", proxy.url]
    start_process(command + ADMINISTRATOR, "renewal.log").wait()
    offboard_person()
    is_live = run_cli("realm", "create", "project", "--credential", "leaver.json", check=False).returncode == 0
    return not is_live, f"the renewed key works: {is_live}"


run_case(run_scenario, "the renewed key does not work after the offboarding")
