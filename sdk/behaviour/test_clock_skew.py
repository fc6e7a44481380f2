"""Each SDK sets and judges holds by the organization's clock, whatever its own shows."""

import shutil
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from runner import ADAPTER_COMMANDS, Adapter, CaseRun, Fields, list_endpoints

PUT: Fields = {"call": "put_record", "circle": "$root", "key": "task", "value": "todo"}
GET: Fields = {"call": "get_record", "circle": "$root", "key": "task", "save": "task"}
CLAIM: Fields = {"call": "claim_record", "circle": "$root", "record": "$task", "seconds": 60}
# The newest commit then does not give the time.
IDLE: Fields = {"call": "sleep", "seconds": 1}


@pytest.mark.skipif(not shutil.which("faketime"), reason="faketime is not installed")
@pytest.mark.parametrize("sdk", ADAPTER_COMMANDS)
def test_wrong_clock_does_not_defeat_a_hold(
    sdk: str, adapters: dict[str, Adapter], tmp_path: Path
) -> None:
    right = CaseRun(adapters[sdk], tmp_path, list_endpoints("alpha"))

    def create_skewed_run(stack: ExitStack, offset: str) -> CaseRun:
        # `faketime` itself would stay as the adapter's parent, and `stop_process` would miss it.
        variables = [f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
        library = "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"
        adapter = Adapter(["env", library, *variables, *ADAPTER_COMMANDS[sdk]])
        stack.callback(adapter.stop_process)
        run = CaseRun(adapter, tmp_path, list_endpoints("alpha"))
        run.variables = right.variables
        return run

    with ExitStack() as stack:
        ahead, behind = create_skewed_run(stack, "+120"), create_skewed_run(stack, "-120")
        for step in (PUT, GET, {**CLAIM, "expect": {"value": "todo"}}, GET):
            right.run_step(step)
        ahead.run_step(GET)
        ahead.run_step({**CLAIM, "expect": "$null"})

        for step in ({**PUT, "expected": "any"}, IDLE):
            right.run_step(step)
        behind.run_step(GET)
        start_ms = time.time_ns() // 1_000_000
        behind.run_step({**CLAIM, "expect": {"value": "todo"}})
        right.run_step(GET)
        assert right.variables["task"]["hold_until"] >= start_ms + 59_900
