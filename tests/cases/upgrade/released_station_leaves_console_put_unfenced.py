"""The console must not report "Not saved" for a write that then commits, also if the realm's station runs 0.3.0.

Trigger: a proxy keeps the POST that creates an existing record and closes the connection, so that the browser repeats
it. The first copy arrives after the record's deletion. In the control the proxy only forwards.
"""

from harness import BINARY_0_3_0, Organization, create_realm, retry_cli, run_case, run_cli
from harness.scenarios.browser_repetition import repeat_creation


def create_notes():
    person_reference = run_cli("whoami").stdout.splitlines()[0]
    realm = create_realm("notes", "beta", binary=BINARY_0_3_0)
    retry_cli("invite", person_reference, realm, "-c", "beta", binary=BINARY_0_3_0)
    retry_cli("realm", "accept", realm)
    retry_cli("post", "notes", "hello")


def run_scenario():
    Organization("beta", binary=BINARY_0_3_0)
    return repeat_creation(create_notes)


run_case(run_scenario, "the page reports no refusal, or the record is not created")
