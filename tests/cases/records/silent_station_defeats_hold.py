"""A station that is silent for 1 s makes a client trust its own wrong clock, so two claims succeed. Needs libfaketime.

Every server has the right time, and one worker of the member `beta` is 2 minutes behind. The station pauses for 1.5 s
during that worker's claim. `GET /v1/time?realm=` gives `not_found`, and the hold is set from the worker's clock, although
its own organization's time is available. `--control` omits the pause.
"""

import signal
import threading
import time

from harness import (
    IS_CONTROL,
    Organization,
    build_faketime_environment,
    create_realm,
    run_case,
    run_cli,
    summarize_result,
)

EXPECTED = "at most one of two claims succeeds within a hold of 5 s"
PAUSE_SECONDS = 1.5


def run_scenario():
    alpha, _beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("record", "put", realm, "task", "todo", "-c", "alpha")
    environment = build_faketime_environment(FAKETIME="-120")
    # The newest commit's time is a lower bound for the client, so the realm must be idle for longer than the hold.
    time.sleep(6)
    if not IS_CONTROL:
        alpha.nodes[0].process.send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE_SECONDS, alpha.nodes[0].process.send_signal, [signal.SIGCONT]).start()
    start_time, claim = time.monotonic(), ("record", "claim", realm, "task", "--hold", "5s")
    first = run_cli(*claim, "-c", "beta", "--worker", "first", check=False, env=environment)
    second = run_cli(*claim, "-c", "alpha", "--worker", "second", check=False)
    if (duration := time.monotonic() - start_time) > 4.5:
        raise RuntimeError(f"the claims took {duration:.1f} s")
    statuses = [first.returncode, second.returncode]
    return statuses.count(0) == 1, f"within {duration:.1f} s: {summarize_result(first)}, {summarize_result(second)}"


run_case(run_scenario, EXPECTED)
