"""A recovery names the commits that it gives up because no copy of their signer's bundle exists.

With --control all manifests are intact, and it names none.
"""

from harness import open_fixture, run_case
from harness.scenarios.damaged_manifest import recover_posts


def run_scenario():
    is_recovered, description = recover_posts(open_fixture("archived_new_signer_0_2_0"))
    is_reported = all(text in description for text in ("from number 0 on, which are lost", "in a lost manifest"))
    return is_recovered != is_reported, description


run_case(run_scenario, "station recover prints the realm and the first lost commit")
