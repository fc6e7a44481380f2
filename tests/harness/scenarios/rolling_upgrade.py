"""Upgrades two organizations of three nodes from a released binary, one node at a time, while both write."""

import json
import threading
import time

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    Organization,
    create_realm,
    read_body_status,
    retry_cli,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

EXPECTED = "every node has every confirmed post and private body, and every revocation holds"
TIMEOUT_SECONDS = 90


class Writer(threading.Thread):
    """Posts numbered texts with the released CLI, and records which were confirmed."""

    def __init__(self, realm, context, binary):
        super().__init__(daemon=True)
        self.realm, self.context, self.binary, self.prefix = realm, context, binary, f"{context} post "
        self.confirmed_texts, self.errors, self.stop_event = [], [], threading.Event()
        self.start()

    def run(self):
        while not self.stop_event.wait(0.1):
            text = f"{self.prefix}{len(self.confirmed_texts) + len(self.errors)};"
            result = run_cli("post", self.realm, text, "-c", self.context, binary=self.binary, check=False)
            if result.returncode == 0:
                self.confirmed_texts.append(text)
            else:
                self.errors.append(summarize_result(result))


def catch_up_by_snapshot(organization, lagging_node, realm):
    """Make `lagging_node` install a sibling's snapshot, and return the problems.

    `realm` must be at the organization's station. A backup purges the Raft log, so the stopped node needs a snapshot.
    """
    siblings = [node for node in organization.nodes if node is not lagging_node]

    def count_snapshots():
        return sum(node.read_log().count("sending a snapshot") for node in siblings)

    lagging_node.stop_server()
    event_id = run_json("post", realm, "while a node is down", "-c", organization.name)["event_id"]
    for node in siblings:
        node.run_command("station", "backup", f"{node.directory}-{time.monotonic_ns()}.backup")
    previous_count, log_offset = count_snapshots(), len(lagging_node.read_log())
    lagging_node.start_server()
    lagging_node.wait_until_ready(TIMEOUT_SECONDS)
    has_post = lambda: read_body_status(realm, event_id, organization.name, lagging_node) == "available"
    checks = {
        "does not serve the post that it missed": wait_until(has_post, TIMEOUT_SECONDS),
        "has got no snapshot": count_snapshots() > previous_count,
        "has given up its Raft id": "gives up its Raft id" not in lagging_node.read_log()[log_offset:],
    }
    return [f"{lagging_node.name} {problem}" for problem, has_passed in checks.items() if not has_passed]


def is_revocation_enforced(organization, realm, label):
    reference = organization.add_person(label)
    run_cli("invite", reference, realm, "-c", "alpha")
    retry_cli("post", realm, "before the revocation", "-c", label)
    grant = json.loads(run_cli("whoami", "--json", "-c", label).stdout)["grant_id"]
    run_cli("grant", "revoke", grant, "--wait", "-c", f"{organization.name}-admin")
    result = run_cli("post", realm, "after the revocation", "-c", label, check=False)
    return result.returncode != 0 and "revoked" in result.stderr


def transfer_realm(realm, target, path, may_require_upgrade):
    """Return whether `realm` has moved to `target`. It must take a post in either case."""
    command = ["station", "accept-transfer", realm, "--output", path, "--config", target.nodes[0].directory]

    is_refused = lambda result: may_require_upgrade and "upgrade_required" in result.stderr
    deadline = time.monotonic() + 30
    while True:
        result = run_cli(*command, binary=target.nodes[0].binary, check=time.monotonic() > deadline)
        if result.returncode == 0 or is_refused(result):
            break
        time.sleep(0.5)
    if result.returncode == 0:
        result = run_cli("realm", "transfer", path, "-c", "alpha", check=False)
        assert result.returncode == 0 or is_refused(result), summarize_result(result)
    retry_cli("post", realm, f"after {path}", "-c", "alpha", timeout_seconds=TIMEOUT_SECONDS)
    return result.returncode == 0


def read_events(circle, context, node):
    options = ["--limit", 100_000, "-c", context, "--endpoint", node.url]
    return retry_cli("events", circle, *options, timeout_seconds=TIMEOUT_SECONDS).stdout


def has_posts(writer, context, node):
    output = read_events(writer.realm, context, node)
    offsets = [output.find(text) for text in writer.confirmed_texts]
    return offsets == sorted(offsets) and all(output.count(text) == 1 for text in writer.confirmed_texts)


def run_rolling_upgrade(old_binary):
    alpha, beta = organizations = [Organization(name, 3, binary=old_binary) for name in ["alpha", "beta"]]
    fixed_realm, moving_realm = [
        create_realm(name, "alpha", "beta", is_accepted=False, binary=old_binary) for name in ["fixed", "moving"]
    ]
    beta_realm = create_realm("other", "beta", "alpha", is_accepted=False, binary=old_binary)
    run_cli("circle", "create", f"{moving_realm}/private", "-c", "alpha", binary=old_binary)
    run_cli("post", f"{moving_realm}/private", "a private body", "-c", "alpha", binary=old_binary)
    writers = [Writer(fixed_realm, "beta", old_binary), Writer(beta_realm, "alpha", old_binary)]
    problems, transfer_count = [], 0

    steps = [(organization, node) for organization in organizations for node in organization.nodes]
    for index, (organization, node) in enumerate(steps):
        node.stop_server()
        node.binary = old_binary if IS_CONTROL else BINARY
        node.start_server()
        node.wait_until_ready(TIMEOUT_SECONDS)
        first, second, last = organization.nodes
        # The upgraded node installs the snapshot of a released one, and then the reverse.
        if lagging_node := {first: first, second: last}.get(node):
            problems += catch_up_by_snapshot(
                organization, lagging_node, fixed_realm if organization is alpha else beta_realm
            )
        if not is_revocation_enforced(organization, fixed_realm, f"person{index}"):
            problems.append(f"the revocation of step {index} is not enforced")
        # The control has no node that could refuse.
        may_require_upgrade = not IS_CONTROL and any(other.binary == BINARY_0_3_0 for _, other in steps)
        target = organizations[(transfer_count + 1) % 2]
        transfer_count += transfer_realm(moving_realm, target, f"acceptance{index}.json", may_require_upgrade)
    # The private body must have made the round trip, also if only the last step's transfer has committed.
    if transfer_count % 2:
        transfer_count += transfer_realm(moving_realm, alpha, "last-acceptance.json", may_require_upgrade=False)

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
    summary = f"{post_counts} confirmed posts, {transfer_count} transfers; problems: {problems}"
    return all(post_counts) and not problems, summary
