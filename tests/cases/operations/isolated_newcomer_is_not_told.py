"""A newcomer's `consortium.json` has only the address of a node that is down. `consortium join` must say so.

The remedy that it names must introduce the newcomer. The control keeps that node running, and expects no message.
"""

from harness import IS_CONTROL, Node, Organization, run_case, run_cli, wait_until


def run_scenario():
    alpha = Organization("alpha")
    added = Node("alpha1")
    token = alpha.nodes[0].run_command("node", "invite").stdout.split()[0]
    run_cli("node", "join", "--token", token, *added.list_setup_options())
    added.start_server()
    added.wait_until_ready()
    if not IS_CONTROL:
        alpha.nodes[0].stop_server()
    (newcomer,) = Organization("beta").nodes

    def is_isolated():
        return "no other member answers" in newcomer.run_command("consortium", "join", "consortium.json").stderr

    was_reported = is_isolated()
    added.run_command("consortium", "update", "consortium.json")
    is_connected = wait_until(lambda: not is_isolated(), 30)
    return was_reported != IS_CONTROL and is_connected, f"reported: {was_reported}; then connected: {is_connected}"


run_case(run_scenario, "join reports the isolation, and an update at the other member ends it")
