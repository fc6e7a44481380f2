"""A station that is restored from a backup of 0.1 cannot tell its own earlier transfer from a forgery.

alpha has retired the key of that transfer, and has never run a later version with it. It must then either serve the
realm, or name the commit to add to `confirmed_transfers` and serve the realm with that setting. The control runs both
upgraded stations before the restore.
"""

import re

from harness import IS_CONTROL, open_fixture, run_case, run_cli, start_servers, wait_until


def run_scenario():
    fixture = open_fixture("transfer_and_memberships_0_1")
    alpha, realm = fixture.alpha, fixture.realm
    (node,) = alpha.nodes
    # An upgraded alpha would confirm the transfer to a running beta.
    start_servers(alpha.nodes + (fixture.beta.nodes if IS_CONTROL else []))
    if IS_CONTROL:
        run_cli("post", realm, "after the upgrade", "-c", "alpha")
    alpha.restore_backup("alpha.backup")
    if not IS_CONTROL:
        start_servers(fixture.beta.nodes)
    alpha.recover_station()

    def can_read():
        return (
            "after the transfer" in run_cli("events", realm, "-c", "alpha", "--retry-timeout", "1s", check=False).stdout
        )

    def find_remedy():
        return re.search(r"add (\w+) to federation.confirmed_transfers", node.run_command("doctor", check=False).stdout)

    remedy = wait_until(lambda: can_read() or find_remedy(), 60, "the realm or a finding of `doctor`")
    if remedy is not True:
        node.restart_server(f'[federation]\nconfirmed_transfers = ["{remedy[1]}"]\n')
    is_readable = bool(wait_until(can_read, 60))
    return is_readable, f"{is_readable=}, {remedy=}"


run_case(run_scenario, "alpha reads the realm once the operator has confirmed the commit that `doctor` names")
