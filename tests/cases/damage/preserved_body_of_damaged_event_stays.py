"""A redacted body must leave `preserved/` also if the preserved copy of its event is damaged.

Every ledger has one damaged body, so a follower that rejoins preserves its ledger. The control leaves the event intact.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    run_case,
    run_cli,
    run_json,
    wait_for_head,
    wait_until,
)
from harness.scenarios.shared_damage import MARKER, damage_text

SECRET = "REDACTED-SECRET"


def run_scenario():
    nodes = create_organization("alpha", 3)
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, SECRET, "-c", "alpha")["event_id"]
    run_cli("post", realm, MARKER, "-c", "alpha")
    wait_for_head(realm, *nodes)
    header = run_json("events", realm, "--id", event_id, "-c", "alpha")["header"]
    body_hash = bytes.fromhex(header["content"]["body"]["hash"])
    for node in nodes:
        # A backup forces a checkpoint, so a restart does not write the body again. It also purges the log.
        node.run_command("station", "backup", f"{node.directory}.backup")
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    for node in nodes:
        damage_text(node, MARKER)
    if not IS_CONTROL:
        (path,) = (follower.data_directory / "governed").glob("*.records")
        with open(path, "r+b") as file:
            file.seek(file.read().index(body_hash))
            file.write(bytes(len(body_hash)))
    follower.start_server("--restored")
    follower.wait_until_ready(120)
    list_copies = lambda: [path.name for path in find_files_with(follower.data_directory / "preserved", SECRET)]
    assert list_copies()
    run_cli("message", "redact", realm, event_id, "-c", "alpha")
    return wait_until(lambda: not list_copies(), 25), f"preserved files with the body: {list_copies()}"


run_case(run_scenario, "the body leaves preserved/ within 25 s")
