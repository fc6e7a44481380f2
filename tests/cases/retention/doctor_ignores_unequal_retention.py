"""One of two nodes has `message_retention`, and `doctor` must name it on both. The control sets it on both."""

from harness import IS_CONTROL, Organization, run_case, wait_until


def run_scenario():
    alpha = Organization("alpha", node_count=2)
    alpha.stop_servers()
    for node in alpha.nodes if IS_CONTROL else alpha.nodes[:1]:
        with open(node.directory / "node.toml", "a") as config_file:
            config_file.write('[storage]\nmessage_retention = "90d"\n')
    alpha.start_servers()
    alpha.nodes[0].wait_until_ready()

    def list_reports():
        return ["message_retention" in node.run_command("doctor", check=False).stdout for node in alpha.nodes]

    return wait_until(lambda: list_reports() == [not IS_CONTROL] * 2, 10), f"reports {list_reports()}"


run_case(run_scenario, "doctor names message_retention only if it differs")
