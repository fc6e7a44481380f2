"""A member cannot read its own complete mirror while the realm's station is down, long after a transfer.

The new station has rotated its key once. Gamma's node has all commits, and nobody has read the realm there since the transfer.
The station then stops, and gamma's node restarts. All settings are defaults. `--control` leaves out the rotation.
"""

from harness import run_cli, run_comparison_case
from harness.scenarios.rotated_station_transfer import transfer_to_rotated_station


def check_read():
    beta, gamma, realm = transfer_to_rotated_station()
    beta.stop_server()
    gamma.stop_server()
    gamma.start_server()
    gamma.wait_until_ready()
    result = run_cli("events", realm, "-c", "gamma", check=False)
    return "the events", "the events" if "after the transfer" in result.stdout else result.stderr.strip()


run_comparison_case(check_read)
