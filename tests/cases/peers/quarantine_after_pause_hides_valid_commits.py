"""A node must serve the valid commits of a quarantined realm, although it read the invalid one while it had no room.

Promise: docs/api.md, "A stopped realm". No client has been served a head in the pause. The control has no pause.
The scenario is `run_quarantine_after_pause` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("quarantine_after_pause")
