"""Two workers that share a credential both claim one record, if their organization's clock is ahead. Needs libfaketime.

`record claim` and the MCP tool `claim` set a hold by the station's clock, but judge an existing one by their own
organization's. The only node of `beta` is 2 minutes ahead. The station and all clients have the right time. In the
control all clocks are right.
"""

import os

from harness import (
    IS_CONTROL,
    build_faketime_environment,
    create_organization,
    create_shared_realm,
    run_case,
    run_cli,
    wait_until,
)


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project")
    run_cli("record", "put", realm_id, "task", "todo", "-c", "alpha")
    beta.stop_server()
    beta.start_server(env=None if IS_CONTROL else build_faketime_environment(FAKETIME="+120"))
    beta.wait_until_ready(60)
    wait_until(
        lambda: "todo" in run_cli("events", realm_id, "-c", "beta").stdout,
        30,
        "the record at beta",
        interval_seconds=0.1,
    )
    run_cli("post", realm_id, "connected", "-c", "beta")
    arguments = ["record", "claim", realm_id, "task", "--hold", "60s", "-c", "beta"]
    run_cli(*arguments, env=dict(os.environ, REALMLOG_WORKER="first"))
    result = run_cli(*arguments, env=dict(os.environ, REALMLOG_WORKER="second"), check=False)
    if result.returncode not in (0, 5):
        raise RuntimeError(f"the second claim exited with status {result.returncode}: {result.stderr}")
    return result.returncode == 5, f"status {result.returncode}: {(result.stdout + result.stderr).strip()}"


run_case(run_scenario, "the second worker's claim fails with record_held within the first hold of 60 s")
