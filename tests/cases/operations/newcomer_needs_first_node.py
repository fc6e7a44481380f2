"""An organization is admitted with one node, adds two, and loses the first. A second one is then admitted.

After its `consortium join`, the first organization must learn of it. The control keeps the first node running.
"""

from harness import IS_CONTROL, Node, Organization, run_case, run_cli, wait_until


def run_scenario():
    alpha = Organization("alpha")
    for index in (1, 2):
        node = Node(f"alpha{index}")
        token = alpha.nodes[0].run_command("node", "invite").stdout.split()[0]
        run_cli("node", "join", "--token", token, *node.list_setup_options())
        node.start_server()
        node.wait_until_ready()
        alpha.nodes.append(node)
    if not IS_CONTROL:
        alpha.nodes[0].kill_server()
    Organization("beta")

    def list_names():
        return [member["name"] for member in alpha.nodes[1].get_operator_json("/directory")]

    return wait_until(lambda: "beta" in list_names(), 35), f"alpha lists {list_names()}"


run_case(run_scenario, "alpha lists beta")
