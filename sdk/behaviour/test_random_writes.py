"""Runs seeded random writes through each client, behind a proxy that drops, delays and repeats.

Every report must agree with the final log, and every commit with a sequential model of its call.
"""

import itertools
import os
import random
import urllib.request
from collections import deque
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults import FaultQueues, run_fault_proxy
from random_clients import MakeCalls, connect_command_line, connect_mcp, connect_sdk
from runner import ADAPTER_COMMANDS, Adapter, CaseRun, Fields, list_endpoints, run_cli

SEEDS = [int(seed) for seed in os.environ.get("REALMLOG_SEEDS", "1 2").split()]
ROUND_COUNT = 12
CALLS_PER_ROUND = 8
KEYS = ["a", "b", "c", "d"]
FAULTS = ["forward"] * 4 + ["drop_request", "drop_response", "drop_response", "delay_request"]
FAULTS += ["deliver_delayed", "repeat_request"]
# A longer value makes the clients divide their batches.
PADDING_LENGTHS = [0, 0, 0, 40_000]
EXPECTED_CODES = {"committed", "unknown_outcome", "version_conflict", "unknown_record"}
MAX_ENTRIES_PER_COMMIT = 4096

# The version and the value of each record.
Records = dict[str, tuple[int, str]]


def generate_call(rng: random.Random, tag: str, records: Records, has_functions: bool) -> Fields:
    """The last event of the call has a content that starts with `tag`."""

    def generate_operation(action: str, index: int) -> Fields:
        key = rng.choice(KEYS)
        version = records.get(key, ("absent",))[0]
        expected = rng.choice([version, version, "absent", "any"])
        value = {"value": f"{tag}/{index}"} if action == "record.put" else {}
        return {"action": action, "key": key, "expect": expected} | value

    text = f"{tag} {'x' * rng.choice(PADDING_LENGTHS)}"
    names = ["post_message", "put_record", "commit_transaction", "commit_transaction"]
    name = rng.choice(names + ["run_function"] * 2 * has_functions)
    if name == "post_message":
        return {"call": name, "arguments": {"text": text}}
    if name == "put_record":
        put = generate_operation("record.put", 0)
        arguments = {"key": put["key"], "value": text, "expected": put["expect"]}
        return {"call": name, "arguments": arguments}
    read_action, field = ("record.get", "steps")
    if name == "commit_transaction":
        read_action, field = ("record.check", "operations")
    actions = rng.choices(
        ["record.put", "record.delete", read_action], [3, 2, 2], k=rng.randint(1, 4)
    )
    operations = [generate_operation(action, index) for index, action in enumerate(actions)]
    arguments = {field: [*operations, {"action": "message.post", "text": text}]}
    if rng.random() < 0.5:
        arguments["idempotency_key"] = tag
    return {"call": name, "arguments": arguments}


def read_log(realm: str, options: list[str]) -> list[list[Fields]]:
    """Return the events after the genesis, with the operations of a transaction in one list."""
    events = run_cli(["events", realm, "--limit", "100000", *options])["result"]["events"][1:]
    groups = itertools.groupby(events, lambda it: (it.get("transaction") or {}).get("id") or id(it))
    return [list(group) for _, group in groups]


def apply_events(records: Records, events: list[Fields]) -> None:
    for event in events:
        commit_number, entry_index = map(int, event["cursor"].split("."))
        if event["action"]["type"] == "record.put":
            version = commit_number * MAX_ENTRIES_PER_COMMIT + entry_index
            records[event["key"]] = version, event["content"]["text"]
        elif event["action"]["type"] == "record.delete":
            del records[event["key"]]


def get_values(records: Records) -> dict[str, str]:
    return {key: value for key, (_, value) in records.items()}


def run_model(call: Fields, records: Records) -> tuple[dict[str, str], list[str | None]]:
    """Return the values after `call`, and those that it reads. Fail if its preconditions do."""
    arguments, records, read_values = call["arguments"], dict(records), []
    operations = arguments.get("operations") or arguments.get("steps") or []
    if call["call"] == "put_record":
        operations = [arguments | {"action": "record.put", "expect": arguments["expected"]}]
    for operation in operations:
        version, value = records.get(operation.get("key"), ("absent", None))
        if call["call"] != "run_function":
            assert operation.get("expect", "any") in ("any", version), (call, version)
        if operation["action"] == "record.put":
            records[operation["key"]] = -1, operation["value"]
        elif operation["action"] == "record.delete":
            records.pop(operation["key"], None)
        elif operation["action"] == "record.get":
            read_values.append(value)
    return get_values(records), read_values


def check_history(
    log: list[list[Fields]], calls: dict[str, Fields], reports: dict[str, list[Fields]]
) -> None:
    records: Records = {}
    committed_tags = set()
    for events in log:
        tag = events[-1].get("content", {}).get("text", "").partition(" ")[0]
        if tag not in calls:
            assert [event["action"]["type"] for event in events] == ["record.delete"], events
            apply_events(records, events)
            continue
        assert tag not in committed_tags, f"{tag} has committed twice"
        committed_tags.add(tag)
        expected_values, read_values = run_model(calls[tag], records)
        apply_events(records, events)
        assert get_values(records) == expected_values, f"{tag} has other effects than its call"
        assert all(report["values"] in (None, read_values) for report in reports[tag]), tag
    for tag, tag_reports in reports.items():
        codes = [report["code"] for report in tag_reports]
        assert EXPECTED_CODES.issuperset(codes), (tag, codes)
        if codes[-1] != "unknown_outcome":
            assert (codes[-1] == "committed") == (tag in committed_tags), (tag, codes)
    assert 0 < len(committed_tags) < len(calls)


def run_rounds(
    rng: random.Random, make_calls: MakeCalls, has_functions: bool, realm: str, options: list[str]
) -> tuple[dict[str, Fields], dict[str, list[Fields]]]:
    """Return the call and the reports of each tag. An unknown call with a key is repeated."""
    calls: dict[str, Fields] = {}
    reports: dict[str, list[Fields]] = {}
    records: Records = {}
    tags: list[str] = []
    for round_index in range(ROUND_COUNT):
        tags = [tag for tag in tags if reports[tag][-1]["code"] == "unknown_outcome"]
        tags = [tag for tag in tags if "idempotency_key" in calls[tag]["arguments"]][:3]
        for index in range(CALLS_PER_ROUND):
            tags.append(tag := f"call-{round_index}-{index}")
            calls[tag] = generate_call(rng, tag, records, has_functions)
        round_reports = make_calls([calls[tag] for tag in tags])
        records = {}
        apply_events(records, list(itertools.chain(*read_log(realm, options))))
        for tag, report in zip(tags, round_reports, strict=True):
            reports.setdefault(tag, []).append(report)
            arguments = calls[tag]["arguments"]
            if calls[tag]["call"] == "put_record" and report["code"] == "version_conflict":
                current_version = records.get(arguments["key"], (None,))[0]
                assert arguments["expected"] not in ("any", current_version), f"{tag} is current"
    return calls, reports


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("interface", [*ADAPTER_COMMANDS, "command", "mcp"])
def test_reports_agree_with_the_log(
    adapters: dict[str, Adapter], interface: str, seed: int, tmp_path: Path
) -> None:
    rng, faults = random.Random(seed), FaultQueues()
    adapter, endpoints = adapters.get(interface, adapters["rust"]), list_endpoints("alpha")
    run, path = CaseRun(adapter, tmp_path, endpoints), str(tmp_path / "agent.json")
    run.run_step({"call": "delegate_agent", "circle": "$root", "lifetime": 3600, "path": path})
    circle = run.variables["root"]
    realm, direct_options = circle["realm"], ["--endpoint", endpoints[0], "--credential", path]
    with ExitStack() as stack:
        url = stack.enter_context(run_fault_proxy(endpoints[0], faults))
        options = ["--endpoint", url, "--credential", path]
        if interface == "mcp":
            make_calls = stack.enter_context(connect_mcp(options, realm))
        elif interface == "command":
            make_calls = connect_command_line(options, realm, tmp_path)
        else:
            client = {"id": realm, "endpoints": [url], "credential_path": path, "timeouts": {}}
            make_calls = connect_sdk(adapter, client, circle)
        planned_faults = rng.choices(FAULTS, k=10_000)
        faults["/v1/batch"] = deque(planned_faults)
        has_functions = interface in adapters
        calls, reports = run_rounds(rng, make_calls, has_functions, realm, direct_options)
        used_faults = planned_faults[: len(planned_faults) - len(faults["/v1/batch"])]
        assert {"drop_response", "delay_request"} <= set(used_faults)
        # Each delayed request arrives when no record exists, which a refused write may expect.
        for _ in range(used_faults.count("delay_request")):
            for record in run_cli(["record", "list", realm, *direct_options])["result"]["records"]:
                deletion = ["record", "delete", realm, record["key"], "--expect", "any"]
                assert "result" in run_cli([*deletion, *direct_options])
            faults["/v1/node"] = deque(["deliver_delayed"])
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"{url}/v1/node"
            ).close()
    check_history(read_log(realm, direct_options), calls, reports)
