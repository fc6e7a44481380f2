"""After `invalid_cursor`, a stream of all realms works again once the realm's cursor is replaced.

Promise: SDK-8 and READ-11. Trigger: the recovery loses the reader's removal from a circle, so that circle's marker is a
token of the lost history. The control does not remove the reader.
"""

import json
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    post_lines,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
)

CURSOR_PATH = Path("cursors.json")


def read_until(last_text):
    """Return the texts that `tail` prints through `last_text`, which end with the error code if it fails."""
    texts = []
    while last_text not in texts:
        options = ["--all", "--from-start", "--cursor-file", CURSOR_PATH, "--count", 1]
        result = run_cli("--json", "tail", *options, "-c", "guest", check=False)
        if result.returncode:
            return [*texts, json.loads(result.stderr.splitlines()[-1])["error"]["code"]]
        event = json.loads(result.stdout)
        if event["action"]["type"] == "message.post":
            texts.append(event["content"]["text"])
    return texts


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    realm = create_realm("project", "alpha", "guest")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    post_lines("project/team", "alpha", ["kept"])
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    post_lines("project", "alpha", ["lost 1"])
    read_until("lost 1")
    if not IS_CONTROL:
        run_cli("member", "remove", "project/team", "guest", "-c", "alpha")
    post_lines("project", "alpha", ["lost 2"])
    read_until("lost 2")
    alpha.restore_backup("alpha.backup")
    alpha.recover_station()
    retry_cli("events", realm, "-c", "guest")
    cursor = run_json("post", realm, "recovered", "-c", "alpha")["cursor"]
    post_lines("project/team", "alpha", ["new"])
    first_result = read_until("new")
    CURSOR_PATH.write_text(json.dumps({**json.loads(CURSOR_PATH.read_text()), realm: cursor}))
    return (["invalid_cursor"], ["new"]), (first_result, read_until("new"))


run_comparison_case(run_scenario)
