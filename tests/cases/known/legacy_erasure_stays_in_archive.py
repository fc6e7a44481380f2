"""A record value that was erased while its station ran 0.1 is written to a new archive, and stays there.

AUTH-10, AUTH-11. The station is upgraded and gets its archive in one restart. `--control` adds the archive after the
upgraded node has hidden the value. `--via-release` runs version 0.2.0 with the archive first.
"""

import support
from manifest_damage import archive_post, create_tables
from support import *

MARKER = "ERASED-RECORD-VALUE"


def run_scenario():
    support.BINARY = os.environ["REALMLOG_PREVIOUS_BINARY"]
    (node,) = create_organization("alpha", tables="[storage]\ncheckpoint_interval_seconds = 1\n")
    support.BINARY = BINARY
    (other,) = create_organization("beta")
    realm = create_realm("shared", "beta")
    retry_cli("invite", get_person_reference("alpha"), realm, "-c", "beta")
    put_id = run_json("record", "put", realm, "key", MARKER, "-c", "beta")["event_id"]
    run_cli("record", "put", realm, "key", "replacement", "--expect", "any", "-c", "beta")
    wait_until(lambda: find_files_with(node.directory / "data", MARKER), 30, "alpha stores the value")
    support.BINARY = os.environ["REALMLOG_PREVIOUS_BINARY"]
    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", node.directory)
    support.BINARY = BINARY
    run_cli("record", "erase", realm, "key", "-c", "beta")
    run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
    retry_cli("post", realm, "at alpha", "-c", "beta")
    time.sleep(12)
    other.stop_server()

    if "--via-release" in sys.argv:
        support.BINARY = os.environ["REALMLOG_RELEASED_BINARY"]
        node.restart_server(create_tables())
        archive_post(realm, "UNDER-THE-RELEASE")
        support.BINARY = BINARY
    node.restart_server("" if IS_CONTROL else create_tables())
    wait_until(lambda: read_body_status(realm, put_id, "alpha") == "redacted", 40, "the value is hidden")
    if IS_CONTROL:
        node.restart_server(create_tables())
    archive_post(realm, "AFTER-THE-UPGRADE")
    wait_until(lambda: not find_files_with("archive", MARKER), 20)
    paths = list(map(str, find_files_with("archive", MARKER)))
    return not paths, f"archive objects with the value: {paths}"


run_case(run_scenario, "no archive object holds the erased value 20 intervals after reads have hidden it")
