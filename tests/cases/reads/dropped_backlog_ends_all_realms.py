"""While one realm needs dropped history from a station that is down, a stream of all realms sends the others.

Promise: READ-8, READ-10. Trigger: the reader has joined a circle whose backlog its node has dropped, and the realm's
station is then killed. In the control the station keeps running.
"""

import json
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    build_cli_command,
    create_realm,
    find_files_with,
    post_filler,
    post_lines,
    run_cli,
    run_comparison_case,
    start_process,
    wait_for_head,
    wait_until,
)

MARKER = "DROPPED-POST"
RETRY_TIMEOUT_SECONDS = 15


def run_scenario():
    (station,) = Organization("alpha").nodes
    beta = Organization("beta", tables='[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "1s"\n')
    (member,), realm = beta.nodes, create_realm("project", "alpha", "beta")
    create_realm("own", "beta")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    post_lines("project/team", "alpha", ["backlog"])
    post_lines("project", "alpha", [MARKER])
    wait_until(lambda: find_files_with(member.data_directory, MARKER), 70, "beta stores the post")

    def drop_history():
        post_filler(realm, "alpha", 1 << 20)
        return not find_files_with(member.data_directory, MARKER)

    wait_until(drop_history, 120, "beta drops the post")
    wait_for_head(realm, station, member)

    def start_stream(log_name):
        options = ["--all", "--cursor-file", "cursors.json", "--retry-timeout", f"{RETRY_TIMEOUT_SECONDS}s"]
        return start_process(build_cli_command("--json", "tail", *options, "-c", "beta"), log_name)

    def count_markers():
        path = Path("cursors.json")
        return (
            sum(key.startswith(realm[:24] + "0" * 16) for key in json.loads(path.read_text())) if path.exists() else 0
        )

    stream = start_stream("first.log")
    wait_until(count_markers, 60, "the cursor file has a marker")
    stream.terminate()
    stream.wait()
    run_cli("member", "add", "project/team", beta.person_reference, "-c", "alpha")
    wait_for_head(realm, station, member)
    if not IS_CONTROL:
        station.kill_server()
    stream = start_stream("second.log")

    def wait_for_text(text):
        def has_text():
            return json.dumps(text) in Path("second.log").read_text()

        wait_until(lambda: has_text() or stream.poll() is not None, 60, f"the stream prints {text!r} or ends")
        return has_text()

    if not IS_CONTROL:
        wait_for_text("station_unreachable")
        # The stream must outlast its retry timeout.
        wait_until(stream.poll, RETRY_TIMEOUT_SECONDS + 3)
    post_lines("own", "beta", ["own post"])
    has_own_post = wait_for_text("own post")
    if not IS_CONTROL:
        station.start_server()
    return (True, True, None), (has_own_post, wait_for_text("backlog"), stream.poll())


run_comparison_case(run_scenario)
