"""Runs each case of cases/*.toml against each SDK."""

import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from runner import ADAPTER_COMMANDS, DIRECTORY, Adapter, CaseRun, Fields


def list_parameters() -> Iterator[Any]:
    for path in sorted(DIRECTORY.glob("cases/*.toml")):
        for case in tomllib.loads(path.read_text("utf-8"))["case"]:
            for sdk in case.get("sdks", ADAPTER_COMMANDS):
                yield pytest.param(sdk, case, id=f"{path.stem}: {case['name']}: {sdk}")


@pytest.mark.parametrize(("sdk", "case"), list(list_parameters()))
def test_case(adapters: dict[str, Adapter], sdk: str, case: Fields, tmp_path: Path) -> None:
    run = CaseRun(adapters[sdk], tmp_path)
    for item in case.get("each", [None]):
        run.variables["each"] = run.substitute_variables(item)
        for step in case["steps"]:
            run.run_step(step)
