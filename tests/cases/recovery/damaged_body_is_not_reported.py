"""If the only copy of a lost commit's body is damaged, `station recover` must name the realm.

`--control` damages nothing.
"""

from harness import run_case
from harness.scenarios.damaged_only_copy import POST_COUNT, DamagedOnlyCopy


def run_scenario():
    copy = DamagedOnlyCopy("body")
    result = copy.station.recover_station("--wait", 20, check=False)
    copy.assert_damage_is_found()
    is_named, statuses = copy.realm in result.stdout + result.stderr, copy.read_body_statuses("alpha")
    return is_named or statuses == ["available"] * POST_COUNT, (f"status {result.returncode}; {is_named=}; {statuses=}")


run_case(run_scenario, "`station recover` returns every body, or names the realm that lacks one")
