"""One peer exceeds max_hosted_realms_per_organization with organizations that it invents.

Usage: invented_creators_bypass_quota.py PROJECT [--control]
The scenario is `run_invented_creators` in crates/realmlog-byzantine/examples/mock_peer.rs.
"""

from harness.mock_peer_runner import run_scenario

run_scenario("invented_creators")
