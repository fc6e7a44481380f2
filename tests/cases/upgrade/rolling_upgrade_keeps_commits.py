"""Two organizations of three nodes upgrade one node at a time from 0.3.0, while both write.

After each step a revocation must hold, a realm must move to the other station, and a node that was down must catch up
by snapshot. In the end every node has every confirmed post, once and in order. The control upgrades no node.
"""

import json
import threading
import time

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    wait_until,
)

EXPECTED = "every node has every confirmed post and private body, and every revocation holds"
TIMEOUT_SECONDS = 90


class Writer(threading.Thread):
    """Posts numbered texts with the released CLI, and records which were confirmed."""

    def __init__(self, realm, context):
        super().__init__(daemon=True)
        self.realm, self.context, self.prefix = realm, context, f"{context} post "
        self.confirmed_texts, self.errors, self.stop_event = [], [], threading.Event()
        self.start()

    def run(self):
        while not self.stop_event.wait(0.1):
            text = f"{self.prefix}{len(self.confirmed_texts) + len(self.errors)};"
            result = run_cli("post", self.realm, text, "-c", self.context, binary=BINARY_0_3_0, check=False)
            if result.returncode == 0:
                self.confirmed_texts.append(text)
            else:
                self.errors.append(summarize_result(result))


def catch_up_by_snapshot(organization, realm):
    """A backup purges the Raft log, so the stopped node then needs a snapshot."""
    *running_nodes, lagging_node = organization.nodes
    lagging_node.stop_server()
    run_cli("post", realm, "while a node is down", "-c", organization.name)
    for node in running_nodes:
        node.run_command("station", "backup", f"{node.directory}-{time.monotonic_ns()}.backup")
    lagging_node.start_server()
    lagging_node.wait_until_ready(TIMEOUT_SECONDS)


def is_revocation_enforced(organization, realm, label):
    reference = organization.add_person(label)
    run_cli("invite", reference, realm, "-c", "alpha")
    retry_cli("post", realm, "before the revocation", "-c", label)
    grant = json.loads(run_cli("whoami", "--json", "-c", label).stdout)["grant_id"]
    run_cli("grant", "revoke", grant, "--wait", "-c", f"{organization.name}-admin")
    result = run_cli("post", realm, "after the revocation", "-c", label, check=False)
    return result.returncode != 0 and "revoked" in result.stderr


def transfer_realm(realm, target, path):
    command = ["station", "accept-transfer", realm, "--output", path, "--config", target.nodes[0].directory]
    retry_cli(*command, binary=target.nodes[0].binary)
    run_cli("realm", "transfer", path, "-c", "alpha")
    retry_cli("post", realm, f"after {path}", "-c", "alpha", timeout_seconds=TIMEOUT_SECONDS)


def read_events(circle, context, node):
    options = ["--limit", 100_000, "-c", context, "--endpoint", node.url]
    return retry_cli("events", circle, *options, timeout_seconds=TIMEOUT_SECONDS).stdout


def has_posts(writer, context, node):
    output = read_events(writer.realm, context, node)
    offsets = [output.find(text) for text in writer.confirmed_texts]
    return offsets == sorted(offsets) and all(output.count(text) == 1 for text in writer.confirmed_texts)


def run_scenario():
    alpha, beta = organizations = [Organization(name, 3, binary=BINARY_0_3_0) for name in ["alpha", "beta"]]
    fixed_realm, moving_realm = [
        create_realm(name, "alpha", "beta", is_accepted=False, binary=BINARY_0_3_0) for name in ["fixed", "moving"]
    ]
    beta_realm = create_realm("other", "beta", "alpha", is_accepted=False, binary=BINARY_0_3_0)
    run_cli("circle", "create", f"{moving_realm}/private", "-c", "alpha", binary=BINARY_0_3_0)
    run_cli("post", f"{moving_realm}/private", "a private body", "-c", "alpha", binary=BINARY_0_3_0)
    writers = [Writer(fixed_realm, "beta"), Writer(beta_realm, "alpha")]
    problems = []

    steps = [(organization, node) for organization in organizations for node in organization.nodes]
    for index, (organization, node) in enumerate(steps):
        node.stop_server()
        node.binary = BINARY_0_3_0 if IS_CONTROL else BINARY
        node.start_server()
        node.wait_until_ready(TIMEOUT_SECONDS)
        if node is organization.nodes[1]:
            catch_up_by_snapshot(organization, fixed_realm)
        if not is_revocation_enforced(organization, fixed_realm, f"person{index}"):
            problems.append(f"the revocation of step {index} is not enforced")
        transfer_realm(moving_realm, organizations[(index + 1) % 2], f"acceptance{index}.json")

    for writer in writers:
        writer.stop_event.set()
        writer.join()
        problems += [f"a post of {writer.context} ended with {error}" for error in writer.errors]
    for organization, node in steps:
        for writer in writers:
            if not wait_until(lambda: has_posts(writer, organization.name, node), 30):
                problems.append(f"{node.directory} lacks, repeats or reorders posts of {writer.context}")
        if organization is alpha and "a private body" not in read_events(f"{moving_realm}/private", "alpha", node):
            problems.append(f"{node.directory} lacks the private body")
    post_counts = [len(writer.confirmed_texts) for writer in writers]
    return all(post_counts) and not problems, f"{post_counts} confirmed posts; problems: {problems}"


run_case(run_scenario, EXPECTED)
