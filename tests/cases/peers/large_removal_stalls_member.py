"""A station commits one removal of a million memberships, and its member's own realm stalls.

Usage: large_removal_stalls_member.py PROJECT [--control]
The scenario is `run_large_removal` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("large_removal")
