"""Without an archive, one node's wrong clock still loses confirmed messages on nodes whose clocks were always right.

`message_retention` is 30 days. The leader's clock is 31 days ahead for 14 s and is then corrected. It has erased its own
message bodies, and reports no fault. Its two siblings are intact. Then one of these follows:

(default)   The realm is transferred. The leader's answer settles the bodies as gone at the new station.
--replace   The two followers get new disks, one after the other.
--backup    A backup is taken on that node, and the station is restored from it.
--join      Another organization's person joins the circle.

Needs libfaketime. With --control the clock stays right.
"""

import shutil
import sys
import time

from harness import (
    IS_CONTROL,
    count_body_statuses,
    create_faketime_environment,
    create_organization,
    find_files_with,
    find_leader,
    invite_person,
    log_progress,
    post_lines,
    recover_station,
    run_case,
    run_cli,
    run_json,
    set_clock_offset,
    summarize_result,
    wait_until,
)

MARKER, MESSAGE_COUNT = "CONFIRMED-MESSAGE", 20
INTACT = {"available": MESSAGE_COUNT}
STORAGE_TABLE = '[storage]\ncheckpoint_interval_seconds = 2\nmessage_retention = "30d"\n'


def run_scenario():
    nodes = create_organization("alpha", 3, STORAGE_TABLE)
    (beta,) = create_organization("beta")
    for node in nodes:
        node.stop_server()
        node.start_server(env=create_faketime_environment(node))
        node.wait_until_ready()
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    post_lines("project/private", "alpha", [f"{MARKER}-{index}" for index in range(MESSAGE_COUNT)])
    # A checkpoint and a maintenance pass record the bodies' age.
    time.sleep(16)
    leader = find_leader(nodes)
    set_clock_offset(leader, "+0" if IS_CONTROL else "+31d")
    time.sleep(14)
    set_clock_offset(leader, "+0")
    time.sleep(3)
    followers = [node for node in nodes if node is not leader]
    statuses_before = [count_body_statuses("project/private", "alpha", node) for node in followers]
    if statuses_before != [INTACT] * 2 or find_leader(nodes) is not leader:
        raise RuntimeError(f"expected intact followers and the same leader, got {statuses_before}")
    doctor_statuses = [node.run_command("doctor", check=False).returncode for node in nodes]
    log_progress(f"leader: {count_body_statuses('project/private', 'alpha', leader)}; doctor exits {doctor_statuses}")

    if "--replace" in sys.argv:
        for node in followers:
            node.stop_server()
            shutil.rmtree(node.directory / "data")
            node.start_server()
            node.wait_until_ready()
        readers = [("alpha", node) for node in followers]
    elif "--backup" in sys.argv:
        backup = leader.run_command("station", "backup", "alpha.backup", check=False)
        if backup.returncode:
            return True, f"station backup: {summarize_result(backup)}"
        for node in nodes:
            node.kill_server()
            shutil.rmtree(node.directory / "data")
        nodes[0].run_command("station", "restore", "alpha.backup")
        for node in nodes:
            node.start_server()
        time.sleep(6)
        recover_station(nodes[0], "alpha")
        readers = [("alpha", node) for node in nodes]
    elif "--join" in sys.argv:
        invite_person("beta", "project/private", "alpha")
        readers = [("beta", beta)]
    else:
        beta.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
        run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
        run_cli("post", "project", "first commit of the new station", "-c", "alpha")
        invite_person("beta", "project/private", "alpha")
        readers = [("beta", beta), *(("alpha", node) for node in followers)]

    def list_statuses():
        return [count_body_statuses("project/private", context, node) for context, node in readers]

    # Covers the first retry of gone bodies (15 s) and the erasure of a dropped copy (20 s).
    time.sleep(25)
    wait_until(lambda: list_statuses() == [INTACT] * len(readers), 10, interval_seconds=2)
    statuses = list_statuses()
    return statuses == [INTACT] * len(readers), (
        f"the followers served {statuses_before} after the clock was corrected, and doctor exited {doctor_statuses}; now "
        f"{dict(zip((str(node.directory) for _, node in readers), statuses))}; {len(find_files_with('.', MARKER))} files hold the messages"
    )


run_case(
    run_scenario,
    f"nodes whose clocks were always right serve all {MESSAGE_COUNT} messages, which are about a minute old",
)
