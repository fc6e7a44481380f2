"""A non-member's unsigned head keeps expired bodies in transit, which fails reads and stops a transfer.

Usage: false_claim_blocks_gone_bodies.py PROJECT [--control] [--transfer]
The scenario is `run_false_claim` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("false_claim")
