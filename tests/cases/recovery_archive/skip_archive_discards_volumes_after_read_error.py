"""With one archive object whose reads fail with EIO, `--skip-archive` gives up all later volumes, of every realm.

archive.md: the option gives up only each damaged body and block, and later commits of that block's realm.
The recovery takes a read error of one object for an unreachable store, and ends the adoption. It exits with status 0,
and an intact realm loses its archived commits and reuses their numbers. strace injects the error.
With --control the same object is deleted instead.
"""

import shutil

from harness import (
    BINARY,
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_for_manifest,
    wait_until,
)

EXPECTED = "the realm whose volumes are intact keeps its archived commit"


def run_scenario():
    tables = '[storage]\nmin_local_history = "2s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    for name in ("damaged", "intact"):
        run_cli("realm", "create", name, "-c", "alpha")
    run_cli("post", "intact", "FIRST-MARKER", "-c", "alpha")
    wait_until(lambda: find_files_with("archive", "FIRST-MARKER"), 20, "the first post is archived")
    node.run_command("station", "backup", "station.backup")
    run_cli("post", "damaged", "DAMAGED-MARKER", "-c", "alpha")
    wait_until(lambda: find_files_with("archive", "DAMAGED-MARKER"), 20, "the second post is archived")
    receipt = run_json("post", "intact", "INTACT-MARKER", "-c", "alpha")
    wait_for_manifest("INTACT-MARKER", 20)
    (object_path,) = find_files_with("archive", "DAMAGED-MARKER")

    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "station.backup")
    if IS_CONTROL:
        object_path.unlink()
        node.start_server()
    else:
        injection = ["-P", object_path.resolve(), "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
        server = [BINARY, "server", "--config", node.directory]
        start_process(["strace", "-D", "-f", "-o", "strace.log", *injection, *server], "alpha0.log")
    result = recover_station(node, "alpha", "--skip-archive", "--wait", 5)
    status = read_body_status("intact", receipt["event_id"], "alpha")
    next_number = run_json("post", "intact", "after the recovery", "-c", "alpha")["commit_number"]
    return (
        status == "available",
        f"station recover exited with status 0 ({result.stderr.strip()}); the post in commit "
        f"{receipt['commit_number']} of the intact realm is {status}, and the next post got commit {next_number}",
    )


run_case(run_scenario, EXPECTED)
