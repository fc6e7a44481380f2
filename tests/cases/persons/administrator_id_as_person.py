"""An administrator must not revoke another administrator by naming that grant as a person.

The control names an id that belongs to nobody, which must commit.
"""

import os

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.authority_support import add_administrator, revoke_person


def run_scenario():
    alpha = SigningOrganization("alpha")
    first, second = add_administrator(alpha, "first-admin"), add_administrator(alpha, "second-admin")
    outcome = revoke_person(first, os.urandom(32).hex() if IS_CONTROL else second.grant_id)
    status = second.fetch_json("/v1/grants")[0]
    expected_outcome = "committed" if IS_CONTROL else "revocation_not_permitted"
    return (outcome, status) == (expected_outcome, 200), f"the event is {outcome}, and the read has status {status}"


run_case(run_scenario, "the other administrator still reads")
