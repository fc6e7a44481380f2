"""Times a transfer, and the longest interval without a commit of a member who posts in a loop.

usage: PYTHONPATH=tests REALMLOG_BINARY=PATH python3 transfer_pause.py PRIVATE_MIB SMALL_POST_COUNT
Both stations have three nodes, and the new one is outside the circle of the private bodies.
"""

import json
import subprocess
import sys
import time

from harness import (
    build_python_command,
    create_organization,
    create_realm,
    post_filler,
    post_lines,
    run_case,
    run_cli,
    start_process,
    wait_for_head,
)

WRITER_SOURCE = """
import os, time

async def main():
    async with realmlog.connect("gamma") as client:
        client.connection.retry_timeout = 600
        circle, times = await client.open_circle(sys.argv[1]), []
        while not os.path.exists("stop"):
            await circle.post_message("text")
            times.append(time.monotonic())
            await asyncio.sleep(0.005)
        print(json.dumps(times))

asyncio.run(main())
"""


def run_scenario():
    private_mib, post_count = map(int, sys.argv[1:3])
    former_nodes, next_nodes = (create_organization(name, 3) for name in ("alpha", "beta"))
    create_organization("gamma")
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    if private_mib:
        post_filler("project/private", "alpha", private_mib << 20)
    post_lines("project", "alpha", ["x" * 380] * post_count)
    wait_for_head(realm, former_nodes[0], *next_nodes)
    next_nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    writer = start_process(build_python_command(WRITER_SOURCE, realm), "writer.log", stdout=subprocess.PIPE)
    time.sleep(3)
    start_time = time.monotonic()
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", timeout=900)
    run_cli("post", realm, "first", "-c", "beta", "--retry-timeout", "600s", timeout=900)
    duration = time.monotonic() - start_time
    time.sleep(2)
    open("stop", "w").close()
    times = json.loads(writer.communicate()[0])
    gap = max(end - start for start, end in zip(times, times[1:]) if end > start_time)
    pauses = [line.split()[-1] for node in former_nodes for line in node.read_log().splitlines() if "pause for" in line]
    return True, f"transfer {duration:.2f} s; longest interval without a commit {gap:.3f} s; {pauses}"


run_case(run_scenario, "")
