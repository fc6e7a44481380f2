"""Routes that have no query parameter accept unknown ones.

Promise: READ-12. The control sends an empty query.
"""

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_json

EXPECTED = "each request with an unknown parameter gives 400"


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    headers, query = {"authorization": f"Bearer {run_json('console')['token']}"}, "" if IS_CONTROL else "limit=1"
    requests = [("GET", path, None) for path in ("labels", "chain", "node", "status", "organizations", "denials")]
    requests += [("POST", "control/events", "[]"), ("POST", "batch", bytes(4))]
    send_request = FaultProxy(node).forward_request
    statuses = {path: send_request(method, f"/v1/{path}?{query}", body, headers)[0] for method, path, body in requests}
    return set(statuses.values()) == {200 if IS_CONTROL else 400}, statuses


run_case(run_scenario, EXPECTED)
