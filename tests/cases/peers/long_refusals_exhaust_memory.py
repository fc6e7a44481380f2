"""A peer's refusals of 15 MiB each stay in a node's list of denials, which holds 1,024.

Usage: long_refusals_exhaust_memory.py PROJECT [--control]
The scenario is `run_long_refusals` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("long_refusals")
