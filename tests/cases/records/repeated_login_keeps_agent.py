"""A workload's repeated login must keep its agent, and with it its idempotency keys, until that agent is revoked.

A login into another file, and one after the revocation, must get a new agent. The control repeats no login.
"""

from harness import IS_CONTROL, Organization, run_cli, run_comparison_case, run_json
from harness.scenarios.reports_support import Workload


def run_scenario():
    workload = Workload(Organization("alpha"))

    def log_in_and_post(path, must_log_in=True):
        if must_log_in:
            workload.server.log_in_workload(workload.sign_token(), path).check_returncode()
        return run_json("post", workload.realm, "paid", "--idempotency-key", "invoice")

    first = log_in_and_post("first.json")
    repetition = log_in_and_post("first.json", not IS_CONTROL)
    other = log_in_and_post("second.json")
    event = run_json("events", workload.realm, "--id", other["event_id"])
    run_cli("grant", "revoke", event["chain"][-1]["id"], "-c", "alpha-admin")
    results = first, repetition, other, log_in_and_post("second.json")
    return [False, True, False, False], [result["is_repeated"] for result in results]


run_comparison_case(run_scenario)
