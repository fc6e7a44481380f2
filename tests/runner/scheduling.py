"""Runs cases concurrently, longest first, within a limit on their average CPU use."""

from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from runner.catalog import Case
from runner.execution import Result, kill_running_cases


def can_start(case: Case, running_cases: list[Case], job_count: int, core_count: float) -> bool:
    used_core_count = sum(other.duration.core_count for other in [case, *running_cases])
    return not running_cases or (len(running_cases) < job_count and used_core_count <= core_count)


def run_concurrently(
    cases: list[Case], run_case: Callable[[Case], Result], job_count: int, core_count: float
) -> Iterator[Result]:
    """Yield the result of each case when it ends."""
    pending_cases = sorted(cases, key=lambda case: case.duration.elapsed_seconds)
    running_cases: dict[Future[Result], Case] = {}
    with ThreadPoolExecutor(job_count) as executor:
        try:
            while pending_cases or running_cases:
                while pending_cases and can_start(pending_cases[-1], [*running_cases.values()], job_count, core_count):
                    case = pending_cases.pop()
                    running_cases[executor.submit(run_case, case)] = case
                for future in wait(running_cases, return_when=FIRST_COMPLETED).done:
                    del running_cases[future]
                    yield future.result()
        finally:
            kill_running_cases()
