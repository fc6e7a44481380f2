"""A record value that was erased while its station ran 0.1 is written to a new archive, and stays there.

AUTH-10, AUTH-11. The station is upgraded and gets its archive in one restart. `--control` adds the archive after the
upgraded node has hidden the value.
"""

from harness import IS_CONTROL, find_files_with, open_fixture, read_body_status, run_case, wait_until
from harness.scenarios.legacy_erasure import MARKER
from harness.scenarios.manifest_damage import archive_post, create_tables


def run_scenario():
    fixture = open_fixture("erasure_at_station_0_1")
    (node,), realm, put_id = fixture.alpha.nodes, fixture.realm, fixture.put_id
    node.write_configuration("" if IS_CONTROL else create_tables())
    node.start_server()
    node.wait_until_ready()
    wait_until(lambda: read_body_status(realm, put_id, "alpha") == "redacted", 40, "the value is hidden")
    if IS_CONTROL:
        node.restart_server(create_tables())
    archive_post(realm, "AFTER-THE-UPGRADE")
    wait_until(lambda: not find_files_with("archive", MARKER), 20)
    paths = list(map(str, find_files_with("archive", MARKER)))
    return not paths, f"archive objects with the value: {paths}"


run_case(run_scenario, "no archive object holds the erased value 20 intervals after reads have hidden it")
