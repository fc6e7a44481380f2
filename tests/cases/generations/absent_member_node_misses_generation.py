"""A member node that was down during a recovery accepts a lost cursor, and its stream skips new commits.

Only node 2 of beta mirrors the realm, and it is down while alpha loses commits and recovers. It starts again while alpha is down,
and a subscriber resumes from a lost cursor. `--control` lets all three nodes mirror the realm.
"""

import re
import shutil
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
    get_person_reference,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    run_recovery,
    start_process,
    summarize_result,
    wait_until,
)


def run_scenario():
    (station,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    nodes = create_organization("beta", 3)
    options = ["-c", "beta", "--endpoint", nodes[2].url]
    retry_cli("invite", get_person_reference("beta"), realm, "-c", "alpha")
    retry_cli("events", realm, *options)
    station.run_command("station", "backup", "alpha.backup")
    for node in nodes:
        node.stop_server()
    for index in range(2):
        lost_cursor = run_json("post", realm, f"lost-{index}", "-c", "alpha")["cursor"]
    station.kill_server()
    for node in nodes[:2]:
        if not IS_CONTROL:
            shutil.rmtree(node.directory / "data/mirror")
            node.write_configuration(f'[federation.mirror_policy]\ndenied_realms = ["{realm}"]\n')
        node.start_server()
    nodes[0].wait_until_ready()

    restore_backup(station, "alpha.backup")
    key_path = certify_key(station, "alpha")
    if run_recovery(station, key_path, "--wait", 10, check=False).returncode != 0:
        # The recovery waits for node 2. The operator's override may open the realm only if beta has stored its generation.
        override = ["--wait", 1, "--skip-unreachable", "--reopen", realm]
        result = run_recovery(station, key_path, *override, check=False)
        if result.returncode != 0:
            assert "has stored the generation" in result.stderr, result.stderr
            nodes[2].start_server()
            retry_cli(*build_recover_arguments(key_path, "--config", station.directory))
            nodes[2].stop_server()
    for index in range(4):
        retry_cli("post", realm, f"new-{index}", "-c", "alpha")
    time.sleep(2)
    station.stop_server()
    nodes[2].start_server()
    nodes[2].wait_until_ready()
    for node in nodes[:2]:
        node.restart_server("")
    page = run_cli("events", realm, "--after", lost_cursor, "--retry-timeout", "3s", *options, check=False)
    command = [BINARY, "tail", realm, "--after", lost_cursor, "--retry-timeout", "60s", *options]
    subscriber = start_process(command, "tail.log", stdout=open("tail.txt", "w"))
    time.sleep(5)
    station.start_server()
    wait_until(
        lambda: subscriber.poll() is not None or "new-3" in Path("tail.txt").read_text(),
        40,
        "the stream ends or advances",
    )
    received = re.findall(r"new-\d", Path("tail.txt").read_text())
    return (
        len(received) in (0, 4),
        f"a page after the lost cursor: {summarize_result(page)}; the stream delivered {received}; exit status {subscriber.poll()}: {Path('tail.log').read_text().strip()[-300:]}",
    )


run_case(run_scenario, "the lost cursor fails with invalid_cursor, or the stream delivers all 4 new posts")
