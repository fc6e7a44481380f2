"""A denied organization that shares no realm fills a station with display names.

Usage: outsider_names_fill_station.py PROJECT [--control]
The scenario is `run_display_names` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("display_names")
