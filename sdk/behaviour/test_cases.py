"""Runs each case of cases/*.toml against each SDK, directly or through its proxies."""

import tomllib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from faults import FaultQueues, run_fault_proxy
from links import run_balancer, run_hung_node, run_slow_link
from proxies import run_proxy
from runner import ADAPTER_COMMANDS, DIRECTORY, Adapter, CaseRun, Fields, list_endpoints
from stale_reads import StaleResponses


def list_parameters() -> Iterator[Any]:
    for path in sorted(DIRECTORY.glob("cases/*.toml")):
        for case in tomllib.loads(path.read_text("utf-8"))["case"]:
            for sdk in case.get("sdks", ADAPTER_COMMANDS):
                for proxy in case.get("proxies", ["direct"]):
                    name = f"{path.stem}: {case['name']}: {sdk}, {proxy}"
                    yield pytest.param(sdk, proxy, case, id=name)


@pytest.mark.parametrize(("sdk", "proxy", "case"), list(list_parameters()))
def test_case(
    adapters: dict[str, Adapter], sdk: str, proxy: str, case: Fields, tmp_path: Path
) -> None:
    with ExitStack() as stack:
        endpoints = list_endpoints("alpha")
        faults: FaultQueues = {}
        if proxy == "faults":
            endpoints = [stack.enter_context(run_fault_proxy(endpoints[0], faults))]
        elif proxy == "stale-reads":
            proxy_context = run_fault_proxy(endpoints[0], faults, StaleResponses())
            endpoints = [stack.enter_context(proxy_context)]
        elif proxy == "hung-node":
            endpoints = [stack.enter_context(run_hung_node()), *endpoints]
        elif proxy == "balanced-hung-node":
            upstream_urls = [stack.enter_context(run_hung_node()), endpoints[0], endpoints[0]]
            endpoints = [stack.enter_context(run_balancer(upstream_urls))]
        elif proxy == "slow-link":
            endpoints = [stack.enter_context(run_slow_link(endpoints[0]))]
        elif proxy != "direct":
            endpoints = [stack.enter_context(run_proxy(proxy, endpoints[0], tmp_path))]
        run = CaseRun(adapters[sdk], tmp_path, endpoints, case.get("timeouts"))
        run.faults = faults
        for item in case.get("each", [None]):
            run.variables["each"] = run.substitute_variables(item)
            for step in case["steps"]:
                run.run_step(step)
