"""A station of a closed realm makes a mirror store redactions beyond its disk budget and mirror policy.

Usage: closed_redactions_exceed_budget.py PROJECT [--control] [--denied] [--three-nodes]
The scenario is `run_closed_redactions` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("closed_redactions")
