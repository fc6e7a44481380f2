"""The target of an unfinished transfer asks for bodies after the owner who requested it has become a reader.

Expected: it gets no later body of a circle in which it has no member.
The control requests no transfer.

Usage: demoted_next_station_reads_bodies.py PROJECT [--control]
The scenario is `run_removed_next_station` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("removed_next_station", "--demoted")
