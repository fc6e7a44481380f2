"""A mirror without room for a realm must keep the bodies whose redactions are forged, or whose signers lack the right.

Promise: B-9, AUTH-8. In the control the author signs every redaction, and every body leaves the files.
The scenario is `run_forged_redaction` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("forged_redaction")
