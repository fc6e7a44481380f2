"""Node 0 is rebuilt from a copy that was taken after `realmlog init` and before its first start, such as a machine image.

The other two nodes run and are reachable throughout. The control removes `data/raft/init` from the copy.
"""

import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, Node, create_organization, find_leader, run_case, run_cli, run_program


class CopiedNode(Node):
    def start_server(self, *arguments, **options):
        if self.name == "alpha0" and not Path("image").exists():
            run_program(["cp", "-a", self.directory, "image"])
        super().start_server(*arguments, **options)


def describe_node(node):
    document = node.try_get_operator_json("/status") or {}
    role = node.get_replica_status().get("health", {})
    return f"{node.name}: {role.get('role')}, ready {document.get('is_ready')}, directory {[item['index'] for item in document.get('nodes', [])]}"


def post_message(nodes):
    endpoints = ",".join(node.url for node in nodes)
    result = run_cli(
        "post", "notes", "text", "-c", "alpha", "--endpoint", endpoints, "--retry-timeout", "8s", check=False
    )
    return "committed" if result.returncode == 0 else f"status {result.returncode}, {result.stderr.strip()[:60]}"


def run_scenario():
    nodes = create_organization("alpha", 3, create_node=CopiedNode, worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    nodes[0].kill_server()
    shutil.rmtree(nodes[0].directory)
    run_program(["cp", "-a", "image", nodes[0].directory])
    if IS_CONTROL:
        (nodes[0].data_directory / "raft/init").unlink()
    find_leader(nodes[1:], 20)
    time.sleep(3)
    nodes[0].start_server()
    time.sleep(45)
    results = {node.name: post_message([node]) for node in nodes}
    observation = f"after 45 s: {'; '.join(map(describe_node, nodes))}; posts: {results}"
    if all(result == "committed" for result in results.values()):
        return True, observation

    nodes[0].stop_server()
    for node in nodes[1:]:
        node.stop_server()
        node.start_server()
    time.sleep(10)
    return False, f"{observation}; with node 0 stopped and the others restarted: {post_message(nodes[1:])}"


run_case(run_scenario, "node 0 neither votes nor answers until it has rejoined, and all three nodes take posts")
