"""A non-member reports 10,000 heads slowly, and a recovering station does not ask a member that has returned.

Usage: long_report_blocks_recovery.py PROJECT [--control]
The scenario is `run_slow_report` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("slow_report", "--long-report")
