"""Nodes dial each other through HTTPS_PROXY, and neither `doctor` nor a log holds the proxy's password.

Only the proxy reaches the published peer ports. In the control, they are the nodes' own ports.
"""

import os

from harness import IS_CONTROL, allocate_port, create_organization, create_shared_realm, run_case, run_cli, wait_until
from harness.connect_proxy import ConnectProxy
from harness.name_server import NameServer


def publish_address(node, address, other_node):
    node.retry_command("node", "set-address", 0, "--peer-address", address, "--client-url", node.url)
    wait_until(lambda: address in other_node.run_command("consortium", "list").stdout, 60, "the new address")


def restart_with_proxy(nodes, url):
    for node in nodes:
        node.stop_server()
    for node in nodes:
        node.start_server(env=os.environ | {"https_proxy": url, "no_proxy": "localhost"})
    for node in nodes:
        node.wait_until_ready(60)


def run_scenario():
    NameServer()
    nodes = [*create_organization("alpha"), *create_organization("beta")]
    realm, ports = create_shared_realm("project"), {}
    for node, other_node in (nodes, nodes[::-1]):
        port = node.peer_port if IS_CONTROL else allocate_port()
        ports[port] = node.peer_port
        publish_address(node, f"{node.name}.example.test:{port}", other_node)
    proxy = ConnectProxy(ports)
    restart_with_proxy(nodes, proxy.build_url("wr0ng"))
    findings = nodes[0].run_command("doctor", check=False).stdout
    names_cause = IS_CONTROL or ("status 407" in findings and "at least one must accept connections" in findings)
    restart_with_proxy(nodes, proxy.build_url())
    status = run_cli("post", realm, "hello", "-c", "beta", "--retry-timeout", "40s", check=False).returncode
    output = findings + "".join(node.read_log() for node in nodes)
    has_password = "wr0ng" in output or "s3cret" in output
    return status == 0 and names_cause and not has_password, f"{status=}, {has_password=}, {findings=}"


run_case(run_scenario, "a write commits through the proxy, and `doctor` names a refusal without the password")
