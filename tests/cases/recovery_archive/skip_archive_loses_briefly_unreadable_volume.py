"""After `--skip-archive` has passed one missing object, a read error of 5 s loses the commits of an intact volume.

`--wait` is the time to wait "for an archive that fails", but once the skip is recorded, three failed reads within 1 s
discard an object. The realm then reuses its commit numbers. strace injects EIO. `--control` injects nothing.
"""

import glob
import shutil
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    build_recover_arguments,
    create_archive_table,
    create_organization,
    find_files_with,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)

EXPECTED = "the realm whose objects are intact keeps its archived commits"
WAIT_SECONDS, FAULT_SECONDS = 12, 5


def archive_post(realm, marker):
    receipt = run_json("post", realm, marker, "-c", "alpha")
    (path,) = wait_until(lambda: find_files_with("archive", marker), 20, f"{marker} is archived")
    return receipt, path.parent


def run_scenario():
    tables = '[storage]\nmin_local_history = "2s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    for name in ("damaged", "intact"):
        run_cli("realm", "create", name, "-c", "alpha")
    archive_post("intact", "FIRST-MARKER")
    node.run_command("station", "backup", "station.backup")
    _, damaged_directory = archive_post("damaged", "DAMAGED-MARKER")
    posts = [archive_post("intact", f"INTACT-MARKER-{index}") for index in range(2)]
    time.sleep(2)
    node.kill_server()
    shutil.rmtree(node.directory / "data")
    next(damaged_directory.glob("*.messages")).unlink()
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    first = recover_station(node, "alpha", "--wait", 1, check=False)
    assert "--skip-archive" in first.stderr, first.stderr
    (key_path,) = glob.glob("key-*.json")
    options = ["--skip-archive", "--wait", WAIT_SECONDS, "--config", node.directory]
    recovery = start_process([BINARY, *build_recover_arguments(key_path, *options)], "recover.log")
    time.sleep(WAIT_SECONDS - 1)
    if not IS_CONTROL:
        object_path = next(posts[0][1].glob("*.commits")).resolve()
        injection = ["-P", object_path, "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
        tracer = start_process(["strace", "-f", *injection, "-p", node.process.pid], "strace.log")
        time.sleep(FAULT_SECONDS)
        tracer.terminate()
        tracer.wait()
        assert "INJECTED" in Path("strace.log").read_text(), Path("strace.log").read_text()
    assert recovery.wait(60) == 0, Path("recover.log").read_text()
    statuses = [read_body_status("intact", receipt["event_id"], "alpha") for receipt, _ in posts]
    return (
        statuses == ["available"] * 2,
        f"the archived posts are {statuses}; station recover printed {Path('recover.log').read_text()!r}",
    )


run_case(run_scenario, EXPECTED)
