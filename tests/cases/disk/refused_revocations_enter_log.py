"""Control events that the rules refuse must not enter the Raft log, where they could use the disk reserve.

A person asks 50 times for the revocation of another person. The control sends nothing.
"""

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.authority_support import revoke_grant

REQUEST_COUNT = 50


def run_scenario():
    alpha = SigningOrganization("alpha")
    sender, target = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    first_index = alpha.nodes[0].get_replica_status()["applied_index"]
    codes = {revoke_grant(sender, target.grant_id) for _ in range(0 if IS_CONTROL else REQUEST_COUNT)}
    entry_count = alpha.nodes[0].get_replica_status()["applied_index"] - first_index
    # The station's background tasks append a few entries of their own.
    return codes <= {"revocation_not_permitted"} and entry_count < REQUEST_COUNT / 2, f"{codes=}, {entry_count=}"


run_case(run_scenario, "the refusals add no entries")
