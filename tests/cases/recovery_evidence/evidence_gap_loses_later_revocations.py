"""`--skip-archive` loses the revocations after a gap in the revocation log.

Version 0.2.0 wrote each entry of the log to one manifest only.
With --control the damaged manifest is that of the volume before, which has one post of a third realm.
"""

from harness import open_fixture, run_case
from harness.scenarios.damaged_manifest import recover_without_manifest

EXPECTED = "the revocation in an intact volume is recovered"


def run_scenario():
    body_status, exit_status = recover_without_manifest(open_fixture("archived_revocations_0_2_0"))
    return exit_status == 3, f"{body_status=}; a post by the revoked person has {exit_status=}"


run_case(run_scenario, EXPECTED)
