"""The first `realm list` after a transfer succeeds without the caller's realm.

The new station has rotated its key once. No fault is injected, and all settings are defaults. `--control` leaves out the rotation.
"""

from harness import run_comparison_case, run_json
from harness.scenarios.rotated_station_transfer import transfer_to_rotated_station


def check_realm_list():
    _, _, realm = transfer_to_rotated_station()
    return [realm], [item["id"] for item in run_json("realm", "list", "-c", "gamma")["realms"]]


run_comparison_case(check_realm_list)
