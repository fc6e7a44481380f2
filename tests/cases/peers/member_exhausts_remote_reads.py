"""A member's requests for dropped bodies take every fetch slot of a mirror, and its clients' reads fail.

Usage: member_exhausts_remote_reads.py PROJECT [--control]
The scenario is `run_outsider_bodies` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("outsider_bodies", "--member")
