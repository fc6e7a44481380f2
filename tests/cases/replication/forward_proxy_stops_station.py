"""Siblings dial each other directly, although HTTPS_PROXY names a proxy that refuses them.

The control sets no proxy.
"""

import os

from harness import IS_CONTROL, create_organization, run_case, stop_servers, wait_until
from harness.connect_proxy import ConnectProxy
from harness.name_server import NameServer


def run_scenario():
    NameServer()
    nodes = create_organization("alpha", 2)
    for index, node in enumerate(nodes):
        options = ["--peer-address", f"{node.name}.example.test:{node.peer_port}", "--client-url", node.url]
        nodes[0].retry_command("node", "set-address", index, *options)

    def has_both_names(node):
        return all(f"{other.name}.example.test" in node.run_command("consortium", "list").stdout for other in nodes)

    wait_until(lambda: all(map(has_both_names, nodes)), 60, "both nodes know both names")
    stop_servers(nodes)
    url = "" if IS_CONTROL else ConnectProxy({}).build_url("wr0ng")
    for node in nodes:
        node.start_server(env=os.environ | {"https_proxy": url, "no_proxy": "localhost"})
    is_ready = nodes[0].wait_until_ready(45, check=False).returncode == 0
    return is_ready, f"{is_ready=}"


run_case(run_scenario, "the station elects a leader")
