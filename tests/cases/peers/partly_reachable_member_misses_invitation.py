"""A member whose firewall admits only some members does not get an invitation from another one.

gamma can dial beta, and alpha cannot. In so small a consortium, beta's directory gossip can reach alpha in time by
chance. The control admits alpha too.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_person_reference,
    refused_dialers,
    retry_cli,
    run_case,
    run_cli,
    start_peer_proxy,
    wait_until,
)


def run_scenario():
    (alpha,), (beta,), _ = map(create_organization, ["alpha", "beta", "gamma"])
    beta.stop_server()
    start_peer_proxy(beta)
    if not IS_CONTROL:
        refused_dialers.append(alpha)
    beta.start_server()
    create_realm("earlier", "gamma", "beta")
    realm = create_realm("project", "alpha")
    retry_cli("invite", get_person_reference("beta"), realm, "-c", "alpha")
    has_arrived = wait_until(lambda: run_cli("realm", "accept", realm, "-c", "beta", check=False).returncode == 0, 10)
    return bool(has_arrived), f"the invitation has arrived: {bool(has_arrived)}"


run_case(run_scenario, "the invitation arrives within 10 s")
