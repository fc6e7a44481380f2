"""One damaged manifest of a volume without commits makes `--skip-archive` lose later commits and revocations.

The option may give up only unreadable volumes and later archived commits of their realms.
With --control the damaged manifest is that of the volume before, which has one post of a third realm.
"""

from types import SimpleNamespace

from harness import run_case
from harness.scenarios.damaged_manifest import archive_revocations, recover_without_manifest

EXPECTED = "the commit and the revocation in intact volumes are recovered"


def run_scenario():
    (alpha,), values = archive_revocations()
    body_status, exit_status = recover_without_manifest(SimpleNamespace(alpha=alpha, **values))
    return (
        body_status == "available" and exit_status == 3,
        f"{body_status=}; a post by the revoked person has {exit_status=}",
    )


run_case(run_scenario, EXPECTED)
