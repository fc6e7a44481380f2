"""Set-up of the cases in which a follower needs a copy while both of its siblings are damaged."""

from harness import create_organization, create_realm, find_files_with, find_leader, run_cli

MARKER = "CONFIRMED-MARKER"


def start_station():
    """Return the realm, the leader and a follower, and another follower that has the post `MARKER` and is stopped."""
    nodes = create_organization("alpha", 3, "[storage]\ncheckpoint_interval_seconds = 1\n")
    realm = create_realm("project", "alpha")
    run_cli("post", realm, MARKER, "-c", "alpha")
    for node in nodes:
        # A backup forces a checkpoint, so a restart does not write the body again.
        node.run_command("station", "backup", f"{node.directory}.backup")
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    return realm, [node for node in nodes if node is not follower], follower


def damage_text(node, text):
    (path,) = find_files_with(node.directory / "data/governed", text)
    with open(path, "r+b") as file:
        file.seek(file.read().index(text.encode()))
        file.write(b"X")
