"""Rolls one node of three back, with its `identity/`, while the only other node that saw a commit is down."""

import json
import shutil
import signal
import subprocess
import time

from harness import (
    IS_CONTROL,
    LoopVolume,
    Organization,
    build_cli_command,
    create_organization,
    create_realm,
    find_leader,
    start_process,
    start_servers,
    stop_servers,
    wait_until,
)


class NodeSnapshot:
    """alpha has three nodes and shares `realm` with `partner`. Node 2 is down, and node 1 has a block-level snapshot."""

    def __init__(self, tables=""):
        self.alpha = Organization("alpha", 3, tables, prepare_node=self.prepare_node)
        self.alpha.add_person("carol")
        (self.partner,) = create_organization("beta")
        self.realm, self.nodes = create_realm("project", "alpha", "beta", "carol"), self.alpha.nodes
        self.nodes[2].stop_server()
        find_leader(self.nodes[:2])
        self.volume.take_snapshot()

    def prepare_node(self, node):
        if node.directory.name == "alpha1":
            saved_directory = node.directory.rename("saved")
            self.volume = LoopVolume(node.directory)
            shutil.copytree(saved_directory, node.directory, dirs_exist_ok=True)

    def post_after_rollback(self, context):
        """Start nodes 1 and 2 while `context` posts, and let the partner answer 0.5 s late. Return the receipt or None."""
        stop_servers(self.nodes[:2], signal.SIGKILL)
        if not IS_CONTROL:
            self.volume.restore_snapshot()
        self.partner.process.send_signal(signal.SIGSTOP)
        offsets = [len(node.read_log()) for node in self.nodes[1:]]
        start_servers(self.nodes[1:])
        command = build_cli_command("post", self.realm, "later", "-c", context, "--json", "--retry-timeout", "15s")
        post = start_process(command, "post.log", stdout=subprocess.PIPE)

        def has_election():
            logs = [node.read_log()[offset:] for node, offset in zip(self.nodes[1:], offsets)]
            return post.poll() is not None or any("checking for a rollback" in log for log in logs)

        wait_until(has_election, 30, "an election", 0.02)
        time.sleep(0.5)
        self.partner.process.send_signal(signal.SIGCONT)
        output = post.communicate()[0]
        return json.loads(output) if post.returncode == 0 else None
