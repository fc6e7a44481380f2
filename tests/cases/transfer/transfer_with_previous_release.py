"""A transfer from or to a station with a node of version 0.3.0 must be refused, and leave the realm writable.

That version commits a transfer before the copy. An owner whose node and CLI have that version can still move a realm
between two upgraded stations. With an acceptance from before the new station's upgrade, version 0.3.0 refuses a realm of
2 MiB and transfers a smaller one, which must finish. After the upgrade the refused transfers must succeed.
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
    retry_cli,
    run_cli,
    run_comparison_case,
    wait_for_head,
)

COMMITTED = "committed", 0


def create_private_realm(name, owner, member, byte_count):
    realm = create_realm(name, owner, member)
    run_cli("circle", "create", f"{name}/private", "-c", owner)
    run_cli("post", f"{name}/private", "private text", "-c", owner)
    if byte_count:
        post_filler(f"{name}/private", owner, byte_count)
    return realm


def find_error_code(result):
    return next((code for code in ("upgrade_required", "limit_exceeded") if code in result.stderr), result.stderr)


def accept_transfer(realm, target):
    """Return the path of the acceptance, and the command's result."""
    path = f"acceptance-{time.monotonic_ns()}.json"
    return path, target.run_command("--json", "station", "accept-transfer", realm, "--output", path, check=False)


def try_transfer(realm, target, owner, binary=BINARY, path=None):
    """Return "committed" and the number of bodies that `target` lacks, or the refusing command and its error code."""
    if not path:
        path, result = accept_transfer(realm, target)
        if result.returncode:
            run_cli("post", realm, "after the refusal", "-c", owner)
            return "accept-transfer", find_error_code(result)
    result = run_cli("--json", "realm", "transfer", path, "-c", owner, binary=binary, check=False)
    run_cli("post", realm, "after the transfer", "-c", owner)
    if result.returncode:
        return "realm transfer", find_error_code(result)
    export = target.run_command("--json", "audit", "export", "--realm", realm, "--bodies", "-o", f"{path}.audit")
    return "committed", json.loads(export.stdout)["omitted_body_count"]


def upgrade_node(node):
    node.binary = BINARY
    node.restart_server()


def run_scenario():
    (old,), (new,) = (create_organization(name, binary=BINARY_0_3_0) for name in ("alpha", "beta"))
    small_realm, large_realm = (
        create_private_realm(name, "alpha", "beta", byte_count)
        for name, byte_count in (("small", 0), ("large", 2 << 20))
    )
    small_path, large_path = (accept_transfer(realm, new)[0] for realm in (small_realm, large_realm))
    upgrade_node(new)
    (third,) = create_organization("gamma")
    # This post shows that the two stations are connected again.
    retry_cli("post", large_realm, "after the upgrade", "-c", "beta")
    results = [
        try_transfer(large_realm, new, "alpha"),
        try_transfer(large_realm, new, "alpha", BINARY_0_3_0, large_path),
        try_transfer(small_realm, new, "alpha", BINARY_0_3_0, small_path),
    ]
    invite_person("gamma", "small", "alpha")
    results.append(try_transfer(small_realm, third, "alpha", BINARY_0_3_0))
    wait_for_head(small_realm, third, old)
    results += [try_transfer(small_realm, old, "alpha", binary) for binary in (BINARY_0_3_0, BINARY)]
    upgrade_node(old)
    results += [try_transfer(small_realm, old, "alpha"), try_transfer(large_realm, new, "alpha")]
    expected = [
        ("accept-transfer", "upgrade_required"),
        ("realm transfer", "limit_exceeded"),
        *[COMMITTED] * 2,
        *[("realm transfer", "upgrade_required")] * 2,
        *[COMMITTED] * 2,
    ]
    return expected, results


run_comparison_case(run_scenario)
