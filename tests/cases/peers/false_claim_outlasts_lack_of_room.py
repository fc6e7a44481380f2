"""A reader's false claim of a commit must not keep a realm unreadable at a member whose nodes have room again.

Promise: B-9, CORE-10. The nodes get room one restart at a time. In the control the claimant is no member.
The scenario is `run_false_claim_without_room` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("false_claim_without_room")
