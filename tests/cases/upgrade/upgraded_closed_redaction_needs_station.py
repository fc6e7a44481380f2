"""A node whose closed realm got a redaction under version 0.2 cannot refill its mirror from an honest member.

docs/reads.md: after damage to `mirror/` the node reaches its floor "from any sibling or member", whose list "starts with
those that the node has served". The floor of a list that 0.2 began never gets a hash. `--control` runs no 0.2 node.
"""

import os
import shutil
import time

from harness import (
    BINARY,
    IS_CONTROL,
    Organization,
    create_realm,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

EXPECTED = "the member reads a record within 20 s, from the other member's copy"


def run_scenario():
    alpha, _gamma = Organization("alpha"), Organization("gamma")
    beta = Organization("beta", binary=None if IS_CONTROL else os.environ["REALMLOG_RELEASED_BINARY"])
    beta.stop_servers()
    with open(beta.nodes[0].directory / "node.toml", "a") as file:
        file.write("[storage]\ncheckpoint_interval_seconds = 1\n")
    beta.start_servers()
    realm = create_realm("project", "alpha", "beta", "gamma", is_accepted=False)
    run_cli("record", "put", realm, "key", "value", "-c", "alpha")
    post_ids = [run_json("post", realm, "confidential", "-c", "alpha")["event_id"] for _ in range(2)]
    run_cli("realm", "close", realm, "-c", "alpha")

    def redact_post(post_id):
        def is_redacted(context):
            return run_json("events", realm, "--id", post_id, "-c", context)["event"]["body_status"] == "redacted"

        run_cli("message", "redact", realm, post_id, "-c", "alpha")
        assert wait_until(lambda: is_redacted("beta") and is_redacted("gamma"), 20)

    redact_post(post_ids[0])
    # After a checkpoint, the next start does not replay the redaction.
    time.sleep(5)
    beta.stop_servers()
    beta.nodes[0].binary = BINARY
    beta.start_servers()
    redact_post(post_ids[1])
    alpha.stop_servers()
    beta.stop_servers()
    shutil.rmtree(beta.nodes[0].directory / "data/mirror")
    beta.start_servers()
    result = run_cli("record", "get", realm, "key", "-c", "beta", "--retry-timeout", "20s", check=False)
    return result.returncode == 0, summarize_result(result)


run_case(run_scenario, EXPECTED)
