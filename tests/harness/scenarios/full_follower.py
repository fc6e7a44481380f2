"""A station of three whose one follower has used up its disk budget, and lacks a backlog of committed posts."""

from harness import create_organization, create_realm, find_leader, post_filler, run_cli, run_json
from harness.scenarios.contracts_support import start_link_proxy

BUDGET_MIB = 16


class FullFollower:
    def __init__(self):
        nodes = create_organization("alpha", 3, prepare_node=start_link_proxy)
        leader = find_leader(nodes)
        self.full_node = next(node for node in nodes if node is not leader)
        self.full_node.restart_server(f'[storage]\ndisk_budget = "{BUDGET_MIB} MiB"\n')
        self.realm = create_realm("project", "alpha")
        self.event_id = run_json("post", self.realm, "posted by mistake", "-c", "alpha")["event_id"]
        post_filler(self.realm, "alpha", 2 * BUDGET_MIB << 20)
        others = [node for node in nodes if node is not self.full_node]
        self.leader = find_leader(others)
        (self.sibling,) = (node for node in others if node is not self.leader)

    def try_redaction(self):
        """Return whether a redaction commits within 30 s."""
        options = ["-c", "alpha", "--endpoint", self.leader.url, "--retry-timeout", "30s"]
        return run_cli("message", "redact", self.realm, self.event_id, *options, check=False).returncode == 0
