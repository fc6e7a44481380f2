"""If only the leader loses the store, it stays the leader, nothing is archived, and the station refuses content.

Each node reaches the archive through its own path. With --control a follower loses its path.
"""

import os

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    create_organization,
    find_files_with,
    find_leader,
    run_case,
    run_cli,
    wait_until,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'
EXPECTED = "while two of three nodes can use the store, the station accepts 50 MiB"


def run_scenario():
    os.mkdir("archive")
    nodes = create_organization("alpha", 3, STORAGE_TABLE)
    for node in nodes:
        os.symlink("archive", f"{node.directory}-mount")
        node.restart_server(
            f'{STORAGE_TABLE}[archive]\ndirectory = "{WORK_DIRECTORY}/{node.directory}-mount"\ninterval = "1s"\n'
        )
    run_cli("realm", "create", "project", "-c", "alpha")
    run_cli("post", "project", "FIRST-MESSAGE-MARKER", "-c", "alpha")
    wait_until(lambda: find_files_with("archive", "FIRST-MESSAGE-MARKER"), 30, "the first post is archived")
    leader = find_leader(nodes)
    faulty_node = next(node for node in nodes if (node is leader) != IS_CONTROL)
    os.remove(f"{faulty_node.directory}-mount")
    options = [
        "-c",
        "alpha",
        "--endpoint",
        ",".join(node.url for node in nodes if node is not faulty_node),
        "--retry-timeout",
        "60s",
    ]
    lines, accepted_mib, error = ("f" * 16384 + "\n") * 64, 0, ""
    while accepted_mib < 50 and not error:
        result = run_cli("post", "project", "--lines", "--file", "-", *options, input=lines, check=False)
        accepted_mib, error = (
            accepted_mib + (result.returncode == 0),
            result.stderr.strip()[-50:] if result.returncode else "",
        )
    return accepted_mib == 50, (
        f"the station accepted {accepted_mib} MiB ({error or 'no error'}); "
        f"the faulty node is {faulty_node.directory}, and the leader {find_leader(nodes).directory}"
    )


run_case(run_scenario, EXPECTED)
