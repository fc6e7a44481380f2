"""After `recover --skip-unreachable`, the station overwrites the skipped peer's copy of its revocation log.

The peer keeps one checkpoint per organization. If a checkpoint of the new key epoch reaches it before the recovery's
next attempt does, a revocation that `grant revoke --wait` had confirmed is never recovered, and the key commits again.

The trigger is a `grant revoke --wait` of another grant that runs while the skipped peer returns.
The recovery's attempts repeat every 6 s (4 s of waiting, 2 s of backoff), so six trials run in parallel, and their
peers return 1 s apart. The control makes that revocation without `--wait`.
"""

import sys
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Organization,
    create_realm,
    run_case,
    run_cli,
    run_json,
    start_process,
    summarize_result,
    wait_until,
)

EXPECTED = "once beta has reported, the revoked person's post is denied with status 3 in all 6 trials"
TRIAL_COUNT = 6
BACKOFF_GROWTH_SECONDS = 24


def run_trial(delay_seconds):
    alpha, beta = Organization("alpha"), Organization("beta")
    alpha.add_person("dismissed")
    alpha.add_person("other")
    realm = create_realm("project", "alpha", "beta", "dismissed", is_accepted=False)
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    revocation = run_cli("grant", "revoke", "dismissed", "--wait", "-c", "alpha-admin").stdout
    assert "stored by beta" in revocation, revocation
    assert run_cli("post", realm, "denied", "-c", "dismissed", check=False).returncode == 3

    beta.stop_servers()
    alpha.restore_backup("station.backup")
    alpha.recover_station("--wait", 5, "--skip-unreachable")
    time.sleep(BACKOFF_GROWTH_SECONDS + delay_seconds)
    (grant_id,) = run_json("grant", "revoke", "other", "-c", "alpha-admin")["revoked"]
    # One wait lasts 3 s, which is less than beta takes to start, so it is repeated until beta has stored the revocation.
    command = [BINARY, "grant", "revoke", grant_id, *([] if IS_CONTROL else ["--wait"]), "-c", "alpha-admin"]
    client = start_process(
        ["sh", "-c", 'for _ in $(seq 10); do "$@" && exit; done; exit 1', "sh", *command], "client.log"
    )
    time.sleep(0.3)
    beta.start_servers()
    assert client.wait() == 0, Path("client.log").read_text()
    get_recovery = lambda: alpha.nodes[0].get_operator_json("/station/status")["recovery"]
    assert wait_until(lambda: get_recovery() is None, 40), "the recovery did not complete within 40 s"
    time.sleep(3)
    post = run_cli("post", realm, "after the revocation", "-c", "dismissed", check=False)
    assert post.returncode in (0, 3), post.stderr
    return post.returncode == 3, summarize_result(post)


def run_scenario():
    if "--delay" in sys.argv:
        return run_trial(int(sys.argv[sys.argv.index("--delay") + 1]))
    command = [sys.executable, __file__, *sys.argv[1:], "--delay"]
    trials = [start_process([*command, index], f"trial{index}.log") for index in range(TRIAL_COUNT)]
    statuses = [trial.wait() for trial in trials]
    outputs = [Path(f"trial{index}.log").read_text() for index in range(TRIAL_COUNT)]
    failures = [
        output.splitlines()[-1].removeprefix("got: ") for output, status in zip(outputs, statuses) if status == 1
    ]
    assert failures or set(statuses) == {0}, outputs
    return (
        not failures,
        f"the recovery completed, and the revoked person's post committed in {len(failures)} trials: {failures}",
    )


run_case(run_scenario, EXPECTED)
