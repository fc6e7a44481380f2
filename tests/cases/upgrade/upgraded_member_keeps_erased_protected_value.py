"""A member erases a protected current value at its upgrade, if the redaction committed while it ran a release.

Promise: AUTH-10. Trigger: the value's policy lists a writer who has left, so the released node defers the redaction.
In the control the record is immutable.
"""

import time

from harness import (
    BINARY,
    BINARY_6391EE76,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_cli,
    run_comparison_case,
    wait_for_head,
)


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", binary=BINARY_6391EE76)
    writer, member = alpha.add_person("bob"), beta.nodes[0]
    realm = create_realm("project", "alpha", "bob", "beta")
    policy = ["--immutable"] if IS_CONTROL else ["--writer", writer]
    retry_cli("record", "put", realm, "profile", "secret", "--expect", "absent", *policy, "-c", "bob")
    run_cli("member", "remove", realm, writer, "-c", "alpha")
    wait_for_head(realm, alpha.nodes[0], member)
    is_readable = lambda: "secret" in retry_cli("events", realm, "-c", "beta").stdout
    assert is_readable()
    run_cli("record", "erase", realm, "profile", "-c", "alpha")
    wait_for_head(realm, alpha.nodes[0], member)
    member.binary = BINARY
    member.restart_server()
    member.wait_until_ready()
    deadline = time.monotonic() + 10
    while is_readable() and time.monotonic() < deadline:
        time.sleep(0.5)
    return False, is_readable()


run_comparison_case(run_scenario)
