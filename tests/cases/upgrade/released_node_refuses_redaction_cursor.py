"""During a rolling upgrade from 0.3.0, the cursor of a closed realm's redaction works on every node.

Promise: READ-3. Trigger: an upgraded node gives the cursor, and the reader continues at a node of 0.3.0. The control
continues at the upgraded node.
"""

from harness import BINARY, BINARY_0_3_0, IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json


def run_scenario():
    alpha = Organization("alpha", 3, binary=BINARY_0_3_0)
    realm = create_realm("project", "alpha", binary=BINARY_0_3_0)
    run_released = lambda *arguments: run_json(*arguments, "-c", "alpha", binary=BINARY_0_3_0)
    event_id = run_released("post", realm, "confidential")["event_id"]
    run_released("realm", "close", realm)
    run_released("message", "redact", realm, event_id)
    released_node, _, upgraded_node = alpha.nodes
    upgraded_node.stop_server()
    upgraded_node.binary = BINARY
    upgraded_node.start_server()
    upgraded_node.wait_until_ready(60)
    event = run_json("tail", realm, "--count", 1, "-c", "alpha", "--endpoint", upgraded_node.url)
    assert event["action"]["type"] == "message.redact"
    url = (upgraded_node if IS_CONTROL else released_node).url
    result = run_cli("events", realm, "--after", event["cursor"], "-c", "alpha", "--endpoint", url, check=False)
    return result.returncode == 0, f"status {result.returncode}: {result.stderr}"


run_case(run_scenario, "the listing continues")
