"""A non-member's slow report keeps a recovering station from asking a member that has returned.

Usage: slow_outsider_blocks_recovery.py PROJECT [--control]
The scenario is `run_slow_report` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("slow_report")
