"""The console must not report "Not saved" for a write that then commits.

Trigger: a proxy keeps the POST that creates an existing record and closes the connection, so that the browser repeats
it. The first copy arrives after the record's deletion. In the control the proxy only forwards.
"""

from harness import run_case, run_cli
from harness.scenarios.browser_repetition import repeat_creation


def run_scenario():
    return repeat_creation(lambda: run_cli("realm", "create", "notes"))


run_case(run_scenario, "the page reports no refusal, or the record is not created")
