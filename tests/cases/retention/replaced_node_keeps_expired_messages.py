"""A station with `message_retention` replaces a node by the commands in operations.md.

The new node must expire messages too, or `doctor` must report its setting. The control appends the setting to its
`node.toml`.
"""

from harness import IS_CONTROL, Node, Organization, create_realm, retry_cli, run_case, run_cli, run_json, wait_until

STORAGE_TABLE = '[storage]\nmessage_retention = "5s"\ncheckpoint_interval_seconds = 2\n'


def enable_retention(node):
    path = node.directory / "node.toml"
    if "message_retention" not in path.read_text():
        path.write_text(path.read_text() + STORAGE_TABLE)


def shorten_checkpoint_interval(node):
    """A body's age counts from the first checkpoint that holds it."""
    path = node.directory / "node.toml"
    text = path.read_text()
    if "checkpoint_interval_seconds" not in text:
        text += "" if "[storage]" in text else "[storage]\n"
        path.write_text(text.replace("[storage]\n", "[storage]\ncheckpoint_interval_seconds = 2\n"))


def run_scenario():
    alpha = Organization("alpha", node_count=3)
    for node in alpha.nodes:
        node.stop_server()
        enable_retention(node)
        node.start_server()
        node.wait_until_ready()
    realm = create_realm("project", "alpha")

    alpha.nodes[2].kill_server()
    token = retry_cli("node", "invite", "--replace", 2, "--config", alpha.nodes[0].directory).stdout.split()[0]
    replacement = alpha.nodes[2] = Node("replacement")
    run_cli("node", "join", "--token", token, *replacement.list_setup_options())
    if IS_CONTROL:
        enable_retention(replacement)
    shorten_checkpoint_interval(replacement)
    replacement.start_server()
    replacement.wait_until_ready()
    run_cli("post", realm, "expiring message", "-c", "alpha")

    def get_body_status(node):
        page = run_json("events", realm, "--action", "message.post", "-c", "alpha", "--endpoint", node.url)
        return page["events"][0]["body_status"]

    if not wait_until(lambda: all(get_body_status(node) == "gone" for node in alpha.nodes[:2]), 60):
        raise RuntimeError("the original nodes did not expire the message within 60 s")
    is_expired = wait_until(lambda: get_body_status(replacement) == "gone", 25)
    is_reported = any("retention" in node.run_command("doctor", check=False).stdout for node in alpha.nodes)
    statuses = [get_body_status(node) for node in alpha.nodes]
    return is_expired or is_reported, f"body statuses {statuses}; doctor names the retention: {is_reported}"


run_case(run_scenario, "the message is gone on all nodes, or doctor reports the missing retention")
