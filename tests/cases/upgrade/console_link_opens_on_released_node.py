"""The link of `realmlog console` works on a node of the last release, which knows no read-only token.

Promise: WEB-1. In the control the node runs this release.
"""

from harness.variants import clients as support
from harness.variants.clients import *

EXPECTED = "the link's first and renewed tokens read"


def run_scenario():
    if not IS_CONTROL:
        support.BINARY = Path(os.environ["REALMLOG_RELEASED_BINARY"])
    (node,) = create_organization("alpha")
    run_cli("grant", "issue", "worker", "--lifetime", "1h", "-o", "worker.json")
    command = [BINARY, "--json", "console", "--follow", "--credential", "worker.json"]
    link = json.loads(start_process(command, "console.log", stdout=subprocess.PIPE).stdout.readline())
    send_request, body = FaultProxy(node).forward_request, json.dumps({"secret": link["url"].split("&secret=")[1]})
    fetch_token = lambda: json.loads(send_request("POST", "/v1/console/latest-token", body, {})[1])["token"]
    tokens = [link["token"], wait_until(fetch_token, "a renewed token")]
    statuses = [send_request("GET", "/v1/chain", None, {"authorization": f"Bearer {token}"})[0] for token in tokens]
    return statuses == [200, 200], f"HTTP statuses: {statuses}"


run_case(run_scenario, EXPECTED)
