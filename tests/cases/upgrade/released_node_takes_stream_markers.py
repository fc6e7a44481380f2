"""`tail --all` resumes at a released node from a cursor file that has markers, and reports nothing about them.

Trigger: the file has a marker, as after a stream at an upgraded sibling. In the control it has none.
"""

import json
from pathlib import Path

from harness import (
    BINARY_6391EE76,
    IS_CONTROL,
    Organization,
    build_cli_command,
    create_realm,
    run_cli,
    run_comparison_case,
    start_process,
    wait_until,
)


def run_scenario():
    Organization("alpha", binary=BINARY_6391EE76)
    realm = create_realm("project", "alpha")
    cursors = {realm: "0.4095"} | ({} if IS_CONTROL else {realm[:24] + "0" * 16 + realm[:24]: "0.0"})
    Path("cursors.json").write_text(json.dumps(cursors))
    command = build_cli_command("tail", "--all", "--cursor-file", "cursors.json", "-c", "alpha")
    start_process(command, "tail.log", stdout=open("tail.txt", "w"))
    for index in range(3):
        cursor = run_cli("--json", "post", realm, f"post {index}", "-c", "alpha").stdout
        wait_until(
            lambda: json.loads(Path("cursors.json").read_text())[realm].startswith(
                f"{json.loads(cursor)['commit_number']}."
            ),
            30,
            "the saved cursor",
        )
    actual = (
        list(json.loads(Path("cursors.json").read_text())),
        Path("tail.txt").read_text().count("post "),
        Path("tail.log").read_text(),
    )
    return (sorted(cursors), 6, ""), actual


run_comparison_case(run_scenario)
