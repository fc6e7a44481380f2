"""A realm that a newer backup has revived must stop once its skipped former station returns and denies the transfer.

Promise: B-3, B-4. The operator has reopened the realm, and it has taken a commit. The control omits that commit.
"""

import time

from harness import IS_CONTROL, Organization, retry_cli, run_case
from harness.scenarios.denied_tenure import list_confirming_stations, resume_at_former_station


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm, commit_count = resume_at_former_station(alpha, beta)
    alpha.stop_servers()
    beta.restore_backup("newer.backup")
    beta.recover_station("--wait", 5, "--skip-unreachable", "--reopen", f"{realm}@{commit_count}", check=False)
    if not IS_CONTROL:
        retry_cli("post", realm, "after the override", "-c", "beta")
    alpha.start_servers()
    time.sleep(35)
    stations = list_confirming_stations(realm)
    return len(stations) == 1, f"confirming stations: {stations}"


run_case(run_scenario, "one station confirms posts")
