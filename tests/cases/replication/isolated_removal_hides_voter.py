"""`node remove` runs on a node without data while its siblings are down, so it changes only the directory.

Once the siblings are back, `doctor` and `node status` must name the voter. The control omits
`node remove`.
"""

import shutil

from harness import IS_CONTROL, Organization, retry_cli, run_case, wait_until


def run_scenario():
    alpha = Organization("alpha", node_count=3)
    healthy, emptied, _ = alpha.nodes
    alpha.stop_servers()
    shutil.rmtree(emptied.directory / "data")
    emptied.start_server()
    emptied.wait_until_listening()
    removal = "" if IS_CONTROL else retry_cli("node", "remove", 2, "--config", emptied.directory).stdout
    for node in (healthy, alpha.nodes[2]):
        node.start_server()
    healthy.wait_until_listening()

    def list_reports():
        outputs = [healthy.run_command(*command, check=False).stdout for command in (["doctor"], ["node", "status"])]
        return ["not in the directory" in output for output in outputs]

    if IS_CONTROL:
        return not any(list_reports()), f"reports {list_reports()}"
    is_reported = wait_until(lambda: all(list_reports()), 30)
    return is_reported and "directory only" in removal, f"reports {list_reports()} after {removal!r}"


run_case(run_scenario, "the commands say that node 2 is still in the Raft group")
