"""A redaction must reach the ledger and the Raft segments in `preserved/`, and must leave the other bodies there.

Every ledger has the same damaged body, so a follower that rejoins preserves its ledger and its log. `--control` redacts nothing.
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

KEPT_TEXT = "UNREDACTED-TEXT"


def run_scenario():
    nodes = create_organization("alpha", 3)
    realm = create_realm("project", "alpha")
    post_text = lambda text: run_json("post", realm, text, "-c", "alpha")["event_id"]
    event_ids = {"CHECKPOINTED-SECRET": post_text("CHECKPOINTED-SECRET")}
    for text in MARKER, KEPT_TEXT:
        post_text(text)
    for node in nodes:
        # A backup forces a checkpoint, so a restart does not write the body again. It also purges the log.
        node.run_command("station", "backup", f"{node.directory}.backup")
    event_ids |= {text: post_text(text) for text in ("FIRST-LOGGED-SECRET", "SECOND-LOGGED-SECRET")}
    post_text(KEPT_TEXT)
    wait_for_head(realm, *nodes)
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    for node in nodes:
        damage_text(node, MARKER)
    follower.start_server("--restored")
    follower.wait_until_ready(60)
    directory = follower.data_directory / "preserved"
    list_suffixes = lambda text: sorted(path.suffix for path in find_files_with(directory, text))
    assert ".messages" in list_suffixes("CHECKPOINTED-SECRET") and ".wal" in list_suffixes("FIRST-LOGGED-SECRET")

    for text, event_id in [] if IS_CONTROL else event_ids.items():
        run_cli("message", "redact", realm, event_id, "-c", "alpha")
        if not wait_until(lambda text=text: not list_suffixes(text), 30):
            return False, f"{text} is still in {list_suffixes(text)}"
    return list_suffixes(KEPT_TEXT) == [".messages", ".wal"], f"the unredacted body is in {list_suffixes(KEPT_TEXT)}"


run_case(run_scenario, "only the redacted bodies leave preserved/ within 30 s")
