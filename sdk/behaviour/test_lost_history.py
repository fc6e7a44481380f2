"""After a restore, each SDK refuses the tokens of the lost history and works with new ones."""

import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from faults import FaultQueues, run_fault_proxy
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

CLAIM_TASK: Fields = {"call": "claim_tasks", "circle": "$root", "prefix": "job", "seconds": 600}
CHANGE_TASK: Fields = {"circle": "$root", "task": "$lost_tasks.0"}
STEPS_AFTER_LOST_CLAIM = [
    {**CLAIM_TASK, **NEW, "save": "tasks", "expect": [{"attempt_count": 1}]},
    {**CHANGE_TASK, "call": "release_task", "seconds": 0, "expect": False},
    {**CHANGE_TASK, "as": "alice@alpha#4", "call": "extend_task", "seconds": 1, "expect": False},
    {**CHANGE_TASK, "call": "complete_task", "operations": [], "expect": None},
    {**CHANGE_TASK, "task": "$tasks.0", "call": "release_task", "seconds": 0, "expect": True},
]


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.05)


def get_station() -> Fields:
    alpha: Fields = run_cli(["dev", "status"])["result"]["organizations"][0]
    return alpha


def run_on_node(*arguments: str) -> bool:
    node_directory = get_station()["nodes"][0]["directory"]
    return "result" in run_cli(["station", *arguments, "--config", node_directory])


def certify_key(key_path: str) -> str:
    """Write a new station key to `key_path`, and return its certificate id."""
    request_path = f"{key_path}.request"
    wait_until(lambda: run_on_node("request-key", "--output", request_path))
    root_key = str(Path(get_station()["key_directory"]) / "root.key")
    certify = ["station", "certify", request_path, "--root-key", root_key, "--output", key_path]
    return str(run_cli(certify)["result"]["certificate_id"])


def lose_and_recover_station(backup_path: str, directory: Path) -> None:
    alpha, key, members = get_station(), str(directory / "key"), str(directory / "members")
    kill_nodes("alpha")
    shutil.rmtree(Path(alpha["nodes"][0]["directory"]) / "data")
    wait_until(lambda: run_on_node("restore", backup_path))
    # `dev up` starts the node, and returns once the recovery has made it ready.
    with ThreadPoolExecutor() as executor:
        restart = executor.submit(run_cli, ["dev", "up"])
        dev_directory = Path(alpha["key_directory"]).parent
        signing = ["consortium", "sign-members", certify_key(key), "--output", members]
        signing += ["--key-file", str(dev_directory / "consortium.key")]
        signing += ["--directory-file", str(dev_directory / "consortium.json")]
        assert "result" in run_cli(signing)
        wait_until(lambda: run_on_node("recover", key, "--members", members))
        assert "result" in restart.result()


def run_steps(runs: list[CaseRun], steps: list[Fields]) -> None:
    for run in runs:
        for step in steps:
            run.run_step(step)


def test_tokens_of_a_lost_history(adapters: dict[str, Adapter], tmp_path: Path) -> None:
    runs = [CaseRun(adapter, tmp_path, list_endpoints("alpha")) for adapter in adapters.values()]
    backup_path = str(tmp_path / "backup")
    run_steps(runs, [*CLAIM_STEPS, {**PUT, "key": "job"}])
    run_steps(runs, STEPS_BEFORE_BACKUP)
    assert run_on_node("backup", backup_path)
    run_steps(runs, [*LOST_STEPS, {**CLAIM_TASK, "save": "lost_tasks"}])
    run_steps(runs, LOST_EXTENSION_STEPS)
    lose_and_recover_station(backup_path, tmp_path)
    run_steps(runs, STEPS_AFTER_RECOVERY)
    run_steps(runs, STEPS_AFTER_LOST_EXTENSION)
    run_steps(runs, STEPS_AFTER_LOST_CLAIM)


def test_delayed_receipt_of_a_lost_commit(adapters: dict[str, Adapter], tmp_path: Path) -> None:
    """A receipt arrives after a recovery has given its position to another event."""
    # An SDK reads the generation only after a receipt under a key other than the first.
    key_path, backup_path = str(tmp_path / "second-key"), str(tmp_path / "backup")
    certify_key(key_path)
    assert run_on_node("install-key", key_path)
    held_responses, release = threading.Semaphore(0), threading.Event()

    def hold_response() -> None:
        held_responses.release()
        release.wait()

    with ExitStack() as stack:
        runs, (endpoint,) = [], list_endpoints("alpha")
        for adapter in adapters.values():
            faults: FaultQueues = {}
            url = stack.enter_context(run_fault_proxy(endpoint, faults, None, hold_response))
            runs.append(CaseRun(adapter, tmp_path, [url], {"request": 240, "retry": 240}))
            runs[-1].faults = faults
        run_steps(runs, [{**POST, "text": "kept", "save": "kept"}])
        assert run_on_node("backup", backup_path)
        run_steps(
            runs, [{"call": "inject_faults", "path": "/v1/batch", "faults": ["hold_response"]}]
        )
        executor = stack.enter_context(ThreadPoolExecutor())
        stack.callback(release.set)
        step = {**POST, **NEW, "text": "delayed", "save": "delayed"}
        writes = [executor.submit(run.run_step, step) for run in runs]
        assert all(held_responses.acquire(timeout=TIMEOUT_SECONDS) for _ in runs)
        lose_and_recover_station(backup_path, tmp_path)
        for run in runs:
            post = ["post", run.variables["name"], "new", "--context", "alice@alpha"]
            run.variables["new"] = run_cli(post)["result"]
        release.set()
        for write in writes:
            write.result()
        cursors = [[run.variables[name]["cursor"] for name in ("new", "delayed")] for run in runs]
        assert all(new != delayed for new, delayed in cursors), f"two events each at {cursors}"
        events = [{"cursor": "$delayed.cursor", "text": "delayed"}]
        run_steps(runs, [{**READ, **NEW, "after": "$new.cursor", "expect": events}])
