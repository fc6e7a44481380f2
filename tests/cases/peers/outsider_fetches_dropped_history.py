"""A non-member's requests for bodies make a mirror fetch dropped history, and fail its clients' reads.

Usage: outsider_fetches_dropped_history.py PROJECT [--control]
The scenario is `run_outsider_bodies` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("outsider_bodies")
