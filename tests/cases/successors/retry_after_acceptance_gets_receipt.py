"""An event commits, and its person then accepts a successor. A retry of that event gets its receipt (CORE-2)."""

from harness import POST_ACTION, ContextSigner, run_comparison_case, run_json, submit_request
from harness.scenarios.lost_station import Project
from harness.wire import protocol


def run_scenario():
    project = Project()
    realm, node = project.realm, project.beta.nodes[0]
    signer = ContextSigner("beta.json", "beta", realm, run_json("post", realm, "hello", "-c", "beta")["event_id"])
    event = signer.sign_event(POST_ACTION, b"its reply is lost")

    def submit_event():
        (outcome,) = protocol.OUTCOMES.decode(submit_request(node, [event]))
        return next(iter(outcome))

    statuses = [submit_event()]
    project.wait_for_members()
    project.continue_realm("--force")
    statuses.append(submit_event())
    return ["committed"] * 2, statuses


run_comparison_case(run_scenario)
