"""A newer backup must not revive a tenure beside a former station of commit 6391ee76 whose branch lacks the new station.

Promise: B-3, B-4. The former station's backup precedes the invitation, so its heads omit the realm. The control restores
the older backup again.
"""

from harness import BINARY_6391EE76, IS_CONTROL, Organization, run_case, summarize_result
from harness.scenarios.denied_tenure import list_confirming_stations, resume_at_former_station


def run_scenario():
    alpha, beta = Organization("alpha", binary=BINARY_6391EE76), Organization("beta")
    realm, _ = resume_at_former_station(alpha, beta, invites_after_backup=True)
    beta.restore_backup("older.backup" if IS_CONTROL else "newer.backup")
    recovery = beta.recover_station("--wait", 20, check=False)
    stations = list_confirming_stations(realm)
    return len(stations) == 1, f"recover: {summarize_result(recovery, 200)}; confirming stations: {stations}"


run_case(run_scenario, "one station confirms posts")
