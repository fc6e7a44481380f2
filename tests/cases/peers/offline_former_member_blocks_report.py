"""After a skipped recovery, one offline former member keeps realms closed that it was never in.

Usage: offline_former_member_blocks_report.py PROJECT [--control]
The scenario is `run_late_report` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("late_report")
