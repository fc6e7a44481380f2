"""A record value that a station erased under 0.1, and archived and released under 0.2, stays in its archive.

AUTH-10, AUTH-11. The upgraded node repeats only the redactions in its local files. With `--control` the budget is
ample, so version 0.2.0 releases nothing.
"""

import os

from harness import (
    BINARY,
    IS_CONTROL,
    find_files_with,
    post_filler,
    read_body_status,
    run_case,
    set_default_binary,
    summarize_result,
    wait_until,
)
from harness.scenarios.legacy_erasure import MARKER, erase_value
from harness.scenarios.manifest_damage import archive_post, create_tables


def run_scenario():
    node, realm, put_id = erase_value(os.environ["REALMLOG_PREVIOUS_BINARY"])
    set_default_binary(os.environ["REALMLOG_RELEASED_BINARY"])
    budget_mib = 1024 if IS_CONTROL else 32
    node.restart_server(create_tables(f'disk_budget = "{budget_mib} MiB"\ncheckpoint_interval_seconds = 1\n'))
    post_filler(realm, "alpha", 40 << 20)
    archive_post(realm, "UNDER-THE-RELEASE")
    assert find_files_with("archive", MARKER)
    if not IS_CONTROL:
        wait_until(lambda: not find_files_with(node.directory / "data", MARKER), 60, "the value is released")

    set_default_binary(BINARY)
    node.restart_server()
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
