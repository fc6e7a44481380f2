"""A realm moves from a station of version 0.3.0 to an upgraded one and back, with each version's CLI.

The owner's node keeps that version, also for a move between two upgraded stations.
Each new station must take posts and hold the private circle's bodies. A realm that exceeds the budget must be refused in
both directions before it commits.
"""

import json
import time

from harness import (
    BINARY,
    BINARY_0_3_0,
    create_organization,
    create_realm,
    invite_person,
    post_filler,
    run_cli,
    run_comparison_case,
)

SMALL_BUDGET = '[storage]\ndisk_budget = "32 MiB"\n'


def create_private_realm(name, owner, member, byte_count):
    realm = create_realm(name, owner, member)
    run_cli("circle", "create", f"{name}/private", "-c", owner)
    post_filler(f"{name}/private", owner, byte_count)
    return realm


def try_transfer(realm, target, owner, binary):
    """Return "committed" and the number of bodies that `target` lacks, or the error code."""
    path = f"acceptance-{time.monotonic_ns()}.json"
    result = target.run_command("--json", "station", "accept-transfer", realm, "--output", path, check=False)
    if not result.returncode:
        result = run_cli("--json", "realm", "transfer", path, "-c", owner, binary=binary, check=False)
    run_cli("post", realm, "after the transfer", "-c", owner)
    if result.returncode:
        return "limit_exceeded" if "limit_exceeded" in result.stderr else result.stderr
    export = target.run_command("--json", "audit", "export", "--realm", realm, "--bodies", "-o", f"{path}.audit")
    return "committed", json.loads(export.stdout)["omitted_body_count"]


def run_scenario():
    (old,) = create_organization("alpha", binary=BINARY_0_3_0)
    (new,), (third,) = map(create_organization, ["beta", "gamma"])
    realm = create_private_realm("project", "alpha", "beta", 2 << 20)
    invite_person("gamma", "project", "alpha")
    moves = [(new, BINARY_0_3_0), (third, BINARY_0_3_0), (old, BINARY_0_3_0), (new, BINARY), (old, BINARY)]
    results = [try_transfer(realm, target, "alpha", binary) for target, binary in moves]
    for target, owner, member in [(new, "alpha", "beta"), (old, "beta", "alpha")]:
        large_realm = create_private_realm(f"large-{owner}", owner, member, 40 << 20)
        target.restart_server(SMALL_BUDGET)
        results.append(try_transfer(large_realm, target, owner, BINARY))
        target.restart_server("")
    return [("committed", 0)] * 5 + ["limit_exceeded"] * 2, results


run_comparison_case(run_scenario)
