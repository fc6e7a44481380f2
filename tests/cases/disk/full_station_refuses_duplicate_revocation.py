"""A full station commits a valid revocation, also if the request has it twice.

Promise: CORE-11, AUTH-20. An administrator submits the revocations of two persons, and names the first one twice. The
control names each once.
"""

import time

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.authority_support import fill_station


def run_scenario():
    alpha = SigningOrganization("alpha", 1, '[storage]\ndisk_budget = "64 MiB"\n')
    writer, first, second = map(alpha.enrol_person, ("alice", "bob", "carol"))
    fill_station(writer, 1_000)
    targets = [first, second] if IS_CONTROL else [first, second, first]
    for _ in range(5):
        outcomes = alpha.administrator.submit_control_actions([{"revoke": it.grant_id} for it in targets])
        codes = [outcome.get("error", {}).get("code", outcome["status"]) for outcome in outcomes]
        if set(codes) == {"committed"}:
            break
        time.sleep(1)
    return set(codes) == {"committed"}, f"{codes=}"


run_case(run_scenario, "all revocations commit")
