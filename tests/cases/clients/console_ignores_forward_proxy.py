"""The access server must use HTTPS_PROXY also for the console's requests to the nodes.

Only the proxy reaches the endpoint's port. In the control, the endpoint has the node's own port.
"""

import os

from harness import IS_CONTROL, Organization, allocate_port, run_case, wait_until
from harness.connect_proxy import ConnectProxy
from harness.name_server import NameServer
from harness.scenarios.console_over_tls import (
    NODE_HOST,
    create_tls_access_server,
    read_node_through_console,
    start_with_endpoint,
)


def run_scenario():
    NameServer()
    alpha = Organization("alpha")
    server, node_port = create_tls_access_server(alpha), alpha.nodes[0].client_port
    port = node_port if IS_CONTROL else allocate_port()
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    environment["HTTPS_PROXY"] = ConnectProxy({port: node_port}).build_url()
    browser = start_with_endpoint(server, f"https://{NODE_HOST}:{port}", env=environment)
    is_served = wait_until(lambda: read_node_through_console(browser, server).status == 200, 60)
    return is_served, f"the sign-in succeeded; the console's read succeeded: {is_served}"


run_case(run_scenario, "the console reaches the node through the proxy")
