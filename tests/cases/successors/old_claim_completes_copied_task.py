"""A lost claim completes nothing, also with a shared credential (docs/queues.md). A successor copies no claim.

One worker claims a task in the old realm, and another claims its copy. The first then completes the task by the realm's
name. In the control an earlier post gives the original another version than its copy.
"""

from harness import IS_CONTROL, run_cli, run_comparison_case, run_json, wait_for_head
from harness.organizations import Organization
from harness.realms import create_realm, invite_person
from harness.scenarios.lost_station import read_error_code

CLAIM_ARGUMENTS = ("task", "claim-next", "project", "--prefix", "job/", "--hold", "10m", "-c", "beta")


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha")
    if IS_CONTROL:
        run_cli("post", "project", "hello", "-c", "alpha")
    run_cli("record", "put", "project", "job/1", "pay 100", "-c", "alpha")
    invite_person("beta", "project", "alpha", "--role", "owner")
    old_claim = run_json(*CLAIM_ARGUMENTS)["claim"]
    wait_for_head(realm, alpha.nodes[0], *beta.nodes)
    alpha.nodes[0].kill_server()

    run_cli("realm", "continue", "project", "-c", "beta")
    new_claim = run_json(*CLAIM_ARGUMENTS)["claim"]
    complete_task = lambda claim: read_error_code("task", "complete", "project", "job/1", claim, "-c", "beta") is None
    actual = {"old claim completes": complete_task(old_claim), "new claim completes": complete_task(new_claim)}
    return {"old claim completes": False, "new claim completes": True}, actual


run_comparison_case(run_scenario)
