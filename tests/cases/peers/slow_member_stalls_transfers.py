"""A reader that answers requests for bodies slowly stops a transferred realm, and every later transfer.

Usage: slow_member_stalls_transfers.py PROJECT [--control]
The scenario is `run_slow_bodies` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("slow_bodies")
