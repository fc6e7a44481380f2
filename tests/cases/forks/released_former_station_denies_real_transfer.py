"""A recovery must not take the heads of a former station of commit 6391ee76 for a denial of a transfer that it holds.

Promise: OPS-6, UPG-1. The realm has returned to that station after the backup. The control runs this version there.
"""

from harness import (
    BINARY_6391EE76,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    summarize_result,
    transfer_realm,
)
from harness.scenarios.denied_tenure import list_confirming_stations


def run_scenario():
    alpha, beta = Organization("alpha", binary=None if IS_CONTROL else BINARY_6391EE76), Organization("beta")
    realm = create_realm("project", "alpha", "beta")
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("post", realm, "at beta", "-c", "beta")
    beta.nodes[0].run_command("station", "backup", "beta.backup")
    transfer_realm(realm, alpha.nodes[0], "alpha")
    retry_cli("post", realm, "at alpha", "-c", "alpha")
    alpha.rotate_station_key()
    beta.restore_backup("beta.backup")
    recovery = beta.recover_station("--wait", 40, check=False)
    stations = list_confirming_stations(realm)
    return not recovery.returncode and len(stations) == 1, f"recover: {summarize_result(recovery)}; {stations}"


run_case(run_scenario, "the recovery ends, and one station confirms posts")
