"""`grant revoke --wait` succeeds without a station that lacks the revocation, and the revoked agent's event then commits.

Alpha's agent posts to a realm of beta while beta is paused. Alpha's only node then starts without `data/mirror/`, which is the
documented repair of a damaged mirror, and the agent is revoked with --wait. With --control the mirror stays.
"""

import shutil
import signal
import time

from harness import (
    IS_CONTROL,
    create_organization,
    invite_person,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)


def run_scenario():
    (alpha,), (beta,) = create_organization("alpha"), create_organization("beta")
    realm = run_json("realm", "create", "project", "-c", "beta")["realm"]
    invite_person("alpha", "project", "beta")
    run_cli("grant", "issue", "worker", "-c", "alpha", "-o", "worker.json")
    worker = ["--credential", "worker.json", "--endpoint", alpha.url]
    run_cli("post", realm, "before the pause", *worker)
    beta.process.send_signal(signal.SIGSTOP)
    run_cli("post", realm, "IN-FLIGHT", *worker, "--retry-timeout", "1s", check=False)
    alpha.stop_server()
    if not IS_CONTROL:
        shutil.rmtree(alpha.directory / "data/mirror")
    alpha.start_server()
    alpha.wait_until_ready()
    time.sleep(2)
    revocation = run_cli("grant", "revoke", "worker", "--wait", "-c", "alpha", "--retry-timeout", "10s", check=False)
    beta.process.send_signal(signal.SIGCONT)
    has_committed = wait_until(lambda: "IN-FLIGHT" in run_cli("events", realm, "-c", "beta").stdout, 5)
    return revocation.returncode != 0, (
        f"grant revoke --wait: {summarize_result(revocation)}; the agent's event committed afterwards: {has_committed}"
    )


run_case(run_scenario, "grant revoke --wait fails, because beta is paused and has not stored the revocation")
