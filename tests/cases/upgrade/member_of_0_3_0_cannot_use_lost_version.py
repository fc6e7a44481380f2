"""A member of 0.3.0 never gets the succession, but a receipt gives its client a basis after it.

That client must not overwrite a record with a version of the lost history. With `--control` the member runs this version.
"""

from harness import BINARY, BINARY_0_3_0, IS_CONTROL, run_case
from harness.scenarios.lost_version import overwrite_with_lost_version


def run_scenario():
    result = overwrite_with_lost_version(member_binary=BINARY if IS_CONTROL else BINARY_0_3_0)
    expected = ("invalid_cursor" if IS_CONTROL else "upgrade_required", "confirmed")
    return (result.outcome, result.value) == expected, f"{result.outcome}; the value is {result.value!r}"


run_case(run_scenario, "the put that expects the lost version is refused")
