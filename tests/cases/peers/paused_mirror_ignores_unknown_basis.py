"""A mirror without room for a realm must keep a body whose redaction names a basis that no commit has.

Promise: B-9, AUTH-8. No valid commit can hold that redaction. In the control its basis is valid, and the body leaves
the files. The scenario is `run_forged_redaction` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("redaction_with_unknown_basis")
