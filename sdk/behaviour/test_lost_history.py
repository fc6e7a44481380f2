"""After a restore, each SDK refuses the tokens of the lost history and works with new ones."""

import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from runner import Adapter, CaseRun, Fields, kill_nodes, list_endpoints, run_cli

TIMEOUT_SECONDS = 60
LOST = "invalid_cursor"
PUT: Fields = {"call": "put_record", "circle": "$root", "value": "text"}
POST: Fields = {"call": "post_message", "circle": "$root"}
GET: Fields = {"call": "get_record", "circle": "$root"}
READ: Fields = {"call": "read_events", "circle": "$root", "count": 1}
WAIT: Fields = {"call": "wait_for_commit", "circle": "$root"}
IDLE, NEW = {"as": "alice@alpha#2"}, {"as": "alice@alpha#3"}

STEPS_BEFORE_BACKUP = [{**PUT, "key": "kept", "save": "kept"}, {**GET, **IDLE, "key": "kept"}]
LOST_STEPS = [{**PUT, "key": "key", "save": "lost"}, {**POST, "text": "lost"}]
STEPS_AFTER_RECOVERY = [
    # This client has seen only kept commits, so it learns of the recovery from a receipt.
    {**PUT, **IDLE, "key": "key", "save": "new"},
    {**POST, **IDLE, "text": "new", "save": "post"},
    {**PUT, **IDLE, "key": "key", "expected": "$lost.version", "error": LOST},
    {**WAIT, **IDLE, "commit_number": "$lost.commit_number", "error": LOST},
    {**PUT, **NEW, "key": "key", "expected": "$lost.version", "error": LOST},
    {**READ, **NEW, "after": "$lost.cursor", "error": LOST},
    {**WAIT, **NEW, "commit_number": "$new.commit_number"},
    {**READ, **NEW, "after": "$kept.cursor", "expect": [{"cursor": "$new.cursor"}]},
    {**READ, **NEW, "after": "$new.cursor", "expect": [{"cursor": "$post.cursor"}]},
    # This one has seen the lost commits. It is told once, and then continues.
    {**GET, "key": "key", "error": LOST},
    {**GET, "key": "key", "expect": {"version": "$new.version"}},
    {**PUT, "key": "key", "expected": "$new.version"},
    {**PUT, "key": "kept", "expected": "$kept.version"},
    {"call": "open_circle", "path": "$name"},
]

WORKER: Fields = {"as": "alice@alpha#worker", "circle": "$root"}
CLAIM_STEPS = [
    {**PUT, **WORKER, "key": "task"},
    {**GET, **WORKER, "key": "task", "save": "task"},
    {**WORKER, "call": "claim_record", "record": "$task", "seconds": 600, "save": "task"},
]
EXTEND: Fields = {**WORKER, "call": "extend_hold", "record": "$task", "seconds": 600}
LOST_EXTENSION_STEPS = [{**EXTEND, "expect": {"value": "text"}}]
STEPS_AFTER_LOST_EXTENSION = [
    {**GET, **WORKER, "key": "task", "error": LOST},
    {**GET, **WORKER, "key": "task", "expect": {"version": "$task.version"}},
    {**EXTEND, "expect": {"value": "text"}},
]


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.05)


def test_tokens_of_a_lost_history(adapters: dict[str, Adapter], tmp_path: Path) -> None:
    runs = [CaseRun(adapter, tmp_path, list_endpoints("alpha")) for adapter in adapters.values()]
    alpha = run_cli(["dev", "status"])["result"]["organizations"][0]
    node_directory = Path(alpha["nodes"][0]["directory"])
    backup, request, key = (str(tmp_path / name) for name in ("backup", "request", "key"))

    def run_steps(steps: list[Fields]) -> None:
        for run in runs:
            for step in steps:
                run.run_step(step)

    def run_on_node(*arguments: str) -> bool:
        return "result" in run_cli(["station", *arguments, "--config", str(node_directory)])

    run_steps(CLAIM_STEPS)
    run_steps(STEPS_BEFORE_BACKUP)
    assert run_on_node("backup", backup)
    run_steps(LOST_STEPS)
    run_steps(LOST_EXTENSION_STEPS)
    kill_nodes("alpha")
    shutil.rmtree(node_directory / "data")
    wait_until(lambda: run_on_node("restore", backup))
    # `dev up` starts the node, and returns once the recovery has made it ready.
    with ThreadPoolExecutor() as executor:
        restart = executor.submit(run_cli, ["dev", "up"])
        wait_until(lambda: run_on_node("request-key", "--output", request))
        root_key = str(Path(alpha["key_directory"]) / "root.key")
        certify = ["station", "certify", request, "--root-key", root_key, "--output", key]
        certificate_id = run_cli(certify)["result"]["certificate_id"]
        dev_directory, members = Path(alpha["key_directory"]).parent, str(tmp_path / "members")
        signing = ["consortium", "sign-members", certificate_id, "--output", members]
        signing += ["--key-file", str(dev_directory / "consortium.key")]
        signing += ["--directory-file", str(dev_directory / "consortium.json")]
        assert "result" in run_cli(signing)
        wait_until(lambda: run_on_node("recover", key, "--members", members))
        assert "result" in restart.result()

    run_steps(STEPS_AFTER_RECOVERY)
    run_steps(STEPS_AFTER_LOST_EXTENSION)
