"""Closed, inaccessible and unknown realms do not use up the limits of a stream of all realms.

The stream still delivers a redaction in a closed realm. `--control` has 100 closed realms and no unknown ones.
"""

import json
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)
from harness.sdk_clients import run_python_client

CLOSED_REALM_COUNT = 100 if IS_CONTROL else 4100
UNKNOWN_REALM_COUNT = 0 if IS_CONTROL else 12_400
MAX_LEFT_CURSORS = 4096
PYTHON_SOURCE = """
    async def create_closed_realms():
        async with realmlog.connect("alpha") as client:
            async def create_closed_realm(index):
                circle = await client.create_realm(f"ticket-{index}")
                await circle.send_action({"type": "realm.close"})
            for start in range(0, int(sys.argv[1]), 100):
                await asyncio.gather(*map(create_closed_realm, range(start, start + 100)))
    asyncio.run(create_closed_realms())
"""


def run_scenario():
    (node,) = create_organization("alpha")
    run_python_client(PYTHON_SOURCE, str(CLOSED_REALM_COUNT))
    open_realm, closed_realm = create_realm("open", "alpha"), create_realm("closed", "alpha")
    event_id = run_json("post", closed_realm, "text", "-c", "alpha")["event_id"]
    run_cli("realm", "close", closed_realm, "-c", "alpha")
    cursor_path, log_path = Path("cursors.json"), Path("tail.log")
    arguments = ["tail", "--all", "--cursor-file", cursor_path, "-c", "alpha"]
    run_cli(*arguments, "--count", 0)
    current_cursors = json.loads(cursor_path.read_text())
    unknown_cursors = {f"{index + 1:064x}": "1.0" for index in range(UNKNOWN_REALM_COUNT)}
    cursor_path.write_text(json.dumps(current_cursors | unknown_cursors))
    tail = start_process([BINARY, *arguments], log_path)

    def wait_for(condition, description):
        wait_until(lambda: condition() or tail.poll() is not None, 120, description)
        return tail.poll() is None

    run_cli("post", open_realm, "new request", "-c", "alpha")
    if not wait_for(lambda: "new request" in log_path.read_text(), "the post is delivered"):
        return False, f"tail --all exits with {tail.poll()}: {log_path.read_text().splitlines()[-1:]}"
    run_cli("message", "redact", closed_realm, event_id, "-c", "alpha")
    is_running = wait_for(lambda: "message.redact" in log_path.read_text(), "the redaction is delivered")
    lost_realms = current_cursors.keys() - json.loads(cursor_path.read_text()).keys()
    if not is_running or lost_realms:
        return False, f"tail --all is running: {is_running}; {len(lost_realms)} cursors are lost"

    # For a person who is in none of the realms, each cursor is that of a realm that was left.
    add_person("outsider", "alpha", [node])
    cursor_path = Path("outsider-cursors.json")
    cursor_path.write_text(json.dumps(current_cursors))
    start_process([BINARY, "tail", "--all", "--cursor-file", cursor_path, "-c", "outsider"], "outsider.log")
    expected_count = min(len(current_cursors), MAX_LEFT_CURSORS)
    has_shrunk = wait_until(lambda: len(json.loads(cursor_path.read_text())) == expected_count, 120)
    return has_shrunk, f"the file has {len(json.loads(cursor_path.read_text()))} cursors of left realms"


run_case(run_scenario, "tail --all delivers a post and a closed realm's redaction, and bounds its cursor file")
