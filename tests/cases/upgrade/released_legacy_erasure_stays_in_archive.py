"""A record value that a station erased under 0.1, and archived and released under 0.2, stays in its archive.

AUTH-10, AUTH-11. The upgraded node repeats only the redactions in its local files.
"""

from harness import find_files_with, open_fixture, read_body_status, run_case, summarize_result, wait_until
from harness.scenarios.legacy_erasure import MARKER
from harness.scenarios.manifest_damage import archive_post


def run_scenario():
    fixture = open_fixture("archived_erasure_0_2_0")
    (node,), realm, put_id = fixture.alpha.nodes, fixture.realm, fixture.put_id
    assert find_files_with("archive", MARKER)
    node.start_server()
    node.wait_until_ready()
    node.run_command("archive", "take-over")
    archive_post(realm, "AFTER-THE-UPGRADE")
    wait_until(lambda: read_body_status(realm, put_id, "alpha") == "redacted", 30)
    verification = node.run_command("archive", "verify", check=False)
    wait_until(lambda: not find_files_with("archive", MARKER), 20)
    paths = list(map(str, find_files_with("archive", MARKER)))
    return not paths, (
        f"the body is {read_body_status(realm, put_id, 'alpha')}; archive verify: {summarize_result(verification)}; "
        f"archive objects with the value: {paths}"
    )


run_case(run_scenario, "no archive object holds the erased value 20 intervals after `archive verify`")
