"""A non-member with a station key that was retired after the backup keeps a recovered realm closed.

The scenario is `run_retired_key_report` in crates/realmlog-byzantine/examples/mock_peer.rs.
`--control` takes the backup after the rotation.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("retired_key_report")
