"""One slow disk read during a transfer's import permanently loses confirmed messages.

Beta joins a circle after its messages were posted, so its mirror stores their bodies apart from their commits. The realm is
later transferred to beta. The import's first read of those bodies is slow (strace delays it; the read succeeds), and meanwhile
another realm's traffic makes the mirror drop that span. The import takes the remaining bodies for absent,
and opens the realm without them.

Needs strace and permission to trace. With --control the read is as slow, but the other realm is idle.
"""

import shutil
from pathlib import Path

from harness import (
    IS_CONTROL,
    count_body_statuses,
    create_organization,
    invite_person,
    log_progress,
    post_filler,
    post_lines,
    run_case,
    run_cli,
    run_json,
    start_process,
    start_transfer,
    wait_until,
)

MARKER, MESSAGE_COUNT, READ_DELAY_SECONDS = "CONFIRMED-MESSAGE", 200, 15
INTACT = {"available": MESSAGE_COUNT}
MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    (alpha,) = create_organization("alpha")
    (beta,) = create_organization("beta", 1, MEMBER_TABLE)
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    run_cli("realm", "create", "busy", "-c", "alpha")
    for name in ("project", "busy"):
        invite_person("beta", name, "alpha")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    post_lines("project/private", "alpha", [f"{MARKER}-{index}" for index in range(MESSAGE_COUNT)])
    invite_person("beta", "project/private", "alpha")
    wait_until(lambda: count_body_statuses("project/private", "beta") == INTACT, 20, "beta holds the messages")
    beta.restart_server()

    segment_path = (beta.directory / "data/mirror/0000000000000000.messages").resolve()
    tracer = start_process(
        [
            "strace",
            "-f",
            "-o",
            "reads.trace",
            "-P",
            segment_path,
            "-e",
            "trace=pread64,preadv2",
            "-e",
            f"inject=pread64,preadv2:delay_exit={READ_DELAY_SECONDS}s:when=1",
            "-p",
            beta.process.pid,
        ],
        "strace.log",
    )
    wait_until(lambda: "attached" in Path("strace.log").read_text(), 10, "strace attaches")
    beta.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    transfer = start_transfer("acceptance.json", "alpha")
    wait_until(lambda: "pread" in Path("reads.trace").read_text(), 20, "the import reads a body")
    log_progress("the read has begun")
    if not IS_CONTROL:
        post_filler("busy", "alpha", 34 << 20)
        is_dropped = wait_until(lambda: not segment_path.exists(), READ_DELAY_SECONDS)
        log_progress(f"the mirror has dropped the span: {is_dropped}")
    assert transfer.wait(150) == 0, Path("transfer.log").read_text()
    run_cli("post", "project", "first commit of the new station", "-c", "alpha", "--retry-timeout", "60s")
    tracer.terminate()
    wait_until(lambda: count_body_statuses("project/private", "beta") == INTACT, 25, interval_seconds=2)
    at_station = count_body_statuses("project/private", "beta")

    alpha.stop_server()
    shutil.rmtree(alpha.directory / "data/mirror")
    alpha.start_server()
    wait_until(lambda: isinstance(count_body_statuses("project/private", "alpha"), dict), 30)
    return at_station == INTACT, (
        f"{at_station} at the new station; {count_body_statuses('project/private', 'alpha')} at the "
        "former station after it has fetched its mirror again"
    )


run_case(run_scenario, f"the new station has all {MESSAGE_COUNT} messages")
