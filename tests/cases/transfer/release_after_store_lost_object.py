"""All nodes release their intact copies of history whose archive object is missing, also after `archive verify` has named it.

With --control the nodes are restarted after the object is lost, which makes them check it again.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    get_doctor_line,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

MARKER = "CONFIRMED-MESSAGE-MARKER"
STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'
EXPECTED = "nothing more is released while the archive is damaged, so the post stays readable"


def run_scenario():
    nodes = create_organization("alpha", 3, STORAGE_TABLE + create_archive_table("archive", "1s"))
    run_cli("realm", "create", "project", "-c", "alpha")
    event_id = run_json("post", "project", MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: find_files_with("archive", MARKER), 30, "the post is archived")
    run_cli("post", "project", "SECOND-MESSAGE-MARKER", "-c", "alpha")
    wait_until(lambda: find_files_with("archive", "SECOND-MESSAGE-MARKER"), 30, "a later volume is archived")
    time.sleep(3)
    find_files_with("archive", MARKER)[0].unlink()
    if IS_CONTROL:
        for node in nodes:
            node.restart_server()
    time.sleep(15)
    verify_statuses = [node.run_command("archive", "verify", check=False).returncode for node in nodes]
    status_before, doctor_line = read_body_status("project", event_id, "alpha"), get_doctor_line(nodes[0], "archive")

    lines = ("f" * 16384 + "\n") * 64
    for _ in range(30):
        if run_cli(
            "post",
            "project",
            "--lines",
            "--file",
            "-",
            "-c",
            "alpha",
            "--retry-timeout",
            "10s",
            input=lines,
            check=False,
        ).returncode:
            break
    wait_until(lambda: not find_files_with(".", MARKER), 10, interval_seconds=1)
    statuses = [read_body_status("project", event_id, "alpha", node) for node in nodes]
    return statuses == ["available"] * 3, (
        f"archive verify exited with {verify_statuses} while the post was {status_before} and doctor said '{doctor_line[:60]}'; "
        f"after more writes, the reads give {statuses}, and {len(find_files_with('.', MARKER))} files hold the body"
    )


run_case(run_scenario, EXPECTED)
