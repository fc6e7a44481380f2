"""No node keeps the bodies of a realm that its station has transferred and left, although the recovery is unfinished.

The organization gets no later redaction of that realm. The transfer is among the lost commits, and the unrelated gamma
is down until the end. With `--control` gamma runs.
"""

from harness import (
    IS_CONTROL,
    count_unreported_organizations,
    create_organization,
    create_realm,
    find_files_with,
    get_person_reference,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    transfer_realm,
    wait_until,
)

MARKER = "IN-THE-LEFT-REALM"


def run_scenario():
    nodes = create_organization("alpha", 3, tables="[storage]\ncheckpoint_interval_seconds = 1\n")
    (beta,), (gamma,) = create_organization("beta"), create_organization("gamma")
    realm = create_realm("project", "alpha", "beta")
    run_cli("member", "set-role", realm, get_person_reference("beta"), "owner", "-c", "alpha")
    nodes[0].run_command("station", "backup", "alpha.backup")
    run_cli("post", realm, MARKER, "-c", "alpha")
    run_cli("member", "leave", realm, "-c", "alpha")
    transfer_realm(realm, beta, "beta")
    retry_cli("post", realm, "at beta", "-c", "beta")
    if not IS_CONTROL:
        gamma.stop_server()

    restore_backup(nodes[0], "alpha.backup", nodes[1:])
    recover_station(nodes[0], "alpha", "--wait", 10, "--skip-unreachable")
    wait_until(lambda: count_unreported_organizations(nodes[0]) == (not IS_CONTROL), 60, "beta's report")

    def list_copies():
        return [str(path) for node in nodes for path in find_files_with(node.data_directory, MARKER)]

    is_erased = wait_until(lambda: not list_copies(), 90, interval_seconds=1)
    return is_erased, f"files with the body: {list_copies()}"


run_case(run_scenario, "no file of alpha's three nodes has the body")
