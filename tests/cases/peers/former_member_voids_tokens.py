"""A former member's unchecked answer in a recovery invalidates every earlier cursor and record version.

Usage: former_member_voids_tokens.py PROJECT [--control]
The scenario is `run_false_generation` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("false_generation")
