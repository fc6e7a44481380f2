"""A node that has lost its mirror cannot serve a closed realm again while the station is down.

docs/reads.md: after damage to `mirror/` the node reaches its floor "from any sibling or member". The floor counts the
closed realm's redactions, which only the station supplies. `--control` redacts before the realm is closed.
"""

import shutil

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, summarize_result, wait_until

EXPECTED = "the member reads a record within 35 s, from the other member's copy"


def run_scenario():
    alpha, beta, gamma = (Organization(name) for name in ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha", "beta", "gamma", is_accepted=False)
    run_cli("record", "put", realm, "key", "value", "-c", "alpha")
    post_id = run_json("post", realm, "confidential", "-c", "alpha")["event_id"]
    commands = [("realm", "close", realm), ("message", "redact", realm, post_id)]
    for command in reversed(commands) if IS_CONTROL else commands:
        run_cli(*command, "-c", "alpha")

    def is_current(context):
        event = run_json("events", realm, "--id", post_id, "-c", context)["event"]
        return (
            event["body_status"] == "redacted" and run_json("realm", "show", realm, "-c", context)["settings"]["closed"]
        )

    assert wait_until(lambda: is_current("beta") and is_current("gamma"), 20)
    alpha.stop_servers()
    beta.stop_servers()
    shutil.rmtree(beta.nodes[0].directory / "data/mirror")
    beta.start_servers()
    result = run_cli("record", "get", realm, "key", "-c", "beta", "--retry-timeout", "35s", check=False)
    return result.returncode == 0, summarize_result(result)


run_case(run_scenario, EXPECTED)
