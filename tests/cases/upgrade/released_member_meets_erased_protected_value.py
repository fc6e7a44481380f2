"""A released member that joins after the erasure of a protected current value reads the realm.

Promise: peers of 6391ee76 keep working. Trigger: the value's policy lists a writer who has left. In the control the
record is immutable.
"""

from harness import (
    BINARY_6391EE76,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_cli,
    run_comparison_case,
    summarize_result,
)


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", binary=BINARY_6391EE76)
    writer = alpha.add_person("bob")
    realm = create_realm("project", "alpha", "bob")
    policy = ["--immutable"] if IS_CONTROL else ["--writer", writer]
    run_cli("record", "put", realm, "profile", "secret", "--expect", "absent", *policy, "-c", "bob")
    run_cli("member", "remove", realm, writer, "-c", "alpha")
    run_cli("record", "erase", realm, "profile", "-c", "alpha")
    assert "secret" not in run_cli("events", realm, "-c", "alpha").stdout
    run_cli("record", "put", realm, "other", "value", "-c", "alpha")
    retry_cli("invite", beta.person_reference, realm, "-c", "alpha")
    retry_cli("realm", "accept", realm, "-c", "beta", binary=BINARY_6391EE76)
    commands = [["post", realm, "hello"], ["events", realm], ["record", "list", realm]]
    results = [run_cli(*command, "-c", "beta", binary=BINARY_6391EE76, check=False) for command in commands]
    return [], [summarize_result(result) for result in results if result.returncode]


run_comparison_case(run_scenario)
