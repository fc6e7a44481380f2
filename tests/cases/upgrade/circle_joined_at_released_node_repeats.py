"""During a rolling upgrade, a stream of all realms that changes nodes sends each event once.

Promise: READ-10, SDK-2. Trigger: between two streams at an upgraded node, the reader joins a circle and reads its post at
a node of 6391ee76. The control reads only at the upgraded node.
"""

import json

from harness import (
    BINARY,
    BINARY_6391EE76,
    IS_CONTROL,
    Organization,
    create_realm,
    post_lines,
    run_cli,
    run_comparison_case,
)


def run_scenario():
    alpha = Organization("alpha", 3, binary=BINARY_6391EE76)
    alpha.add_person("guest", binary=BINARY_6391EE76)
    create_realm("project", "alpha", "guest", binary=BINARY_6391EE76)
    run_cli("circle", "create", "project/team", "-c", "alpha", binary=BINARY_6391EE76)
    released_node, _, upgraded_node = alpha.nodes
    upgraded_node.stop_server()
    upgraded_node.binary = BINARY
    upgraded_node.start_server()
    upgraded_node.wait_until_ready(60)
    texts = []

    def post_and_read(circle, text, node):
        post_lines(circle, "alpha", [text])
        options = ["--all", "--from-start", "--cursor-file", "cursors.json", "--count", 1, "--endpoint", node.url]
        while text not in texts:
            event = json.loads(run_cli("--json", "tail", *options, "-c", "guest").stdout)
            if event["action"]["type"] == "message.post":
                texts.append(event["content"]["text"])

    post_and_read("project", "first", upgraded_node)
    run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    post_and_read("project/team", "team", upgraded_node if IS_CONTROL else released_node)
    post_and_read("project", "last", upgraded_node)
    return ["hello from guest", "first", "team", "last"], texts


run_comparison_case(run_scenario)
