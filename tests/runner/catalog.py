"""Lists the cases, with their expected outcomes and measured durations."""

import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parent.parent
CASES_DIRECTORY = TESTS_DIRECTORY / "cases"
DURATIONS_PATH = CASES_DIRECTORY / "durations.txt"
DURATIONS_HEADER = "# Case, elapsed seconds and CPU seconds on the release build. `run --record-durations` updates it."


@dataclass(frozen=True)
class Duration:
    elapsed_seconds: float
    cpu_seconds: float

    @property
    def core_count(self) -> float:
        return self.cpu_seconds / max(self.elapsed_seconds, 1)


DEFAULT_DURATION = Duration(elapsed_seconds=60, cpu_seconds=20)


@dataclass(frozen=True)
class Case:
    name: str
    accepted_outcomes: set[str]
    is_slow: bool
    duration: Duration

    @property
    def path(self) -> Path:
        return CASES_DIRECTORY / f"{self.name}.py"


def list_case_names() -> list[str]:
    return sorted(f"{path.parent.name}/{path.stem}" for path in CASES_DIRECTORY.glob("*/*.py"))


def read_durations() -> dict[str, Duration]:
    rows = map(str.split, DURATIONS_PATH.read_text().splitlines()[1:])
    return {name: Duration(float(elapsed), float(cpu)) for name, elapsed, cpu in rows}


def update_durations(new_durations: dict[str, Duration]) -> None:
    durations = read_durations() | new_durations
    rows = [(name, durations[name]) for name in list_case_names() if name in durations]
    lines = [f"{name} {duration.elapsed_seconds:.0f} {duration.cpu_seconds:.0f}" for name, duration in rows]
    DURATIONS_PATH.write_text("\n".join([DURATIONS_HEADER, *lines, ""]))


def list_known_issue_names() -> set[str]:
    """Return the first column of the first table of the README's known issues."""
    section = (TESTS_DIRECTORY.parent / "README.md").read_text().split("## Known issues")[1]
    table = next(block for block in section.split("\n\n") if block.startswith("|"))
    return {row.split("`")[1] for row in table.splitlines()[2:]}


def load_cases() -> list[Case]:
    bugs_by_name = tomllib.loads((CASES_DIRECTORY / "expected_failures.toml").read_text())
    if unmatched_names := bugs_by_name.keys() ^ list_known_issue_names():
        sys.exit(f"the README's known issues and expected_failures.toml differ in {sorted(unmatched_names)}")
    bugs = bugs_by_name.values()
    outcomes = {name: {"fail"} for bug in bugs for name in bug.get("cases", [])}
    outcomes |= {name: {"pass", "fail", "error"} for bug in bugs for name in bug.get("intermittent_cases", [])}
    slow_names = set((CASES_DIRECTORY / "slow_cases.txt").read_text().split())
    names, durations = list_case_names(), read_durations()
    if unknown_names := (outcomes.keys() | slow_names) - set(names):
        sys.exit(f"these listed cases have no script: {sorted(unknown_names)}")
    return [
        Case(name, outcomes.get(name, {"pass"}), name in slow_names, durations.get(name, DEFAULT_DURATION))
        for name in names
    ]
