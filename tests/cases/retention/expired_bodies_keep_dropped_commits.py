"""A full station without an archive frees a transferred realm's commits although they share spans with expired bodies.

`remove_dropped_commits` must not count expired bodies when it estimates the span's size after a compaction.
Otherwise realm lists stay incomplete, and no offboarding finishes. `--control` posts the other realm's messages
before the transferred realm's, so that they share no span. With `--redact` they are redacted and there is no retention.
"""

import json
import sys

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    invite_person,
    log_progress,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    transfer_realm,
    wait_until,
)

BUDGET_BYTES = 32 << 20
USES_REDACTION = "--redact" in sys.argv
TABLES = "[storage]\ncheckpoint_interval_seconds = 1\n" + ("" if USES_REDACTION else 'message_retention = "1s"\n')
ROUND_COUNT = 46 if USES_REDACTION else 68


def has_complete_list():
    result = run_cli("realm", "list", "--json", "-c", "alpha", "--retry-timeout", "2s", check=False)
    return result.returncode == 0 and not json.loads(result.stdout)["is_incomplete"]


def post_large_message(realm):
    post = run_json("post", realm, "--file", "-", "-c", "alpha", "--retry-timeout", "60s", input="f" * 600_000)
    if USES_REDACTION:
        run_cli("message", "redact", realm, post["event_id"], "-c", "alpha")


def run_scenario():
    (former,) = create_organization("alpha", tables=TABLES + 'disk_budget = "96 MiB"\n')
    (target,) = create_organization("beta")
    add_person("carol", "alpha", [former])
    other_realm, realm = create_realm("other", "alpha"), create_realm("project", "alpha")
    invite_person("beta", "project", "alpha", "--role", "owner")
    for _ in range(ROUND_COUNT if IS_CONTROL else 0):
        post_large_message(other_realm)
    for _ in range(ROUND_COUNT):
        run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", input=("s" * 100 + "\n") * 1500)
        if not IS_CONTROL:
            post_large_message(other_realm)
    # The larger budget only saves waiting for a maintenance pass after each round.
    wait_until(lambda: former.get_disk_usage()["governed_bytes"] < 0.81 * BUDGET_BYTES, 40, "the bodies are erased")
    former.restart_server(TABLES + 'disk_budget = "32 MiB"\n')
    initial_bytes = former.get_disk_usage()["governed_bytes"]
    run_cli("member", "leave", realm, "-c", "alpha")
    transfer_realm(realm, target, "beta")
    run_cli("post", realm, "a later commit", "-c", "beta", "--retry-timeout", "60s")

    def is_governed():
        return any(copy["is_governed"] and copy["realm"] == realm for copy in former.get_disk_usage()["realms"])

    wait_until(lambda: not is_governed(), 70, "alpha releases the realm")
    log_progress("released")
    is_complete = wait_until(has_complete_list, 90)
    post = run_cli("post", other_realm, "after the transfer", "-c", "alpha", "--retry-timeout", "5s", check=False)
    offboarding = run_cli("person", "offboard", "carol", "--credential", "alpha-admin.json", check=False)
    usage = {name: value for name, value in former.get_disk_usage().items() if name.endswith("_bytes")}
    return is_complete, (
        f"{is_complete=}; {initial_bytes=}; {usage}; post: {summarize_result(post)}; "
        f"offboarding: {summarize_result(offboarding)}"
    )


run_case(run_scenario, "within 90 s of the release, the former station's realm list is complete")
