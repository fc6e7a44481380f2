"""A missing manifest loses the later commits of a private realm, although a partner has the evidence that they need.

With --control all manifests are intact.
"""

from harness import open_fixture, run_case
from harness.scenarios.damaged_manifest import EXPECTED, recover_posts


def run_scenario():
    fixture = open_fixture("archived_shared_revocation_0_2_0")
    fixture.beta.start_servers()
    return recover_posts(fixture)


run_case(run_scenario, EXPECTED)
