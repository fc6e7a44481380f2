"""A realm that a skipped former member returns after `recover --skip-unreachable` opens without a generation.

Cursors and record versions of its lost commits then name other events. The control has the former member running
during the recovery.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    wait_for_head,
    wait_until,
)

EXPECTED = "the lost cursor and the lost record version both fail with invalid_cursor"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("member", "remove", realm, beta.person_reference, "-c", "alpha")
    wait_for_head(realm, *alpha.nodes, *beta.nodes)
    lost_version = run_cli("record", "put", realm, "key", "lost", "-c", "alpha").stdout.split()[-1]
    lost_cursor = run_cli("post", realm, "lost", "-c", "alpha").stdout.split()[-1]

    if not IS_CONTROL:
        beta.stop_servers()
    alpha.restore_backup("station.backup")
    alpha.recover_station("--wait", 5, "--skip-unreachable")
    if not IS_CONTROL:
        beta.start_servers()
    get_recovery = lambda: alpha.nodes[0].get_operator_json("/station/status")["recovery"]
    assert wait_until(lambda: get_recovery() is None, 40), "the recovery did not complete within 40 s"
    retry_cli("record", "put", realm, "key", "confirmed value", "--expect", "absent", "-c", "alpha")
    for index in range(3):
        run_cli("post", realm, f"new-{index}", "-c", "alpha")
    page = run_cli("events", realm, "--after", lost_cursor, "-c", "alpha", check=False)
    stale_put = run_cli("record", "put", realm, "key", "stale", "--expect", lost_version, "-c", "alpha", check=False)
    messages = [word for word in page.stdout.split() if word.startswith("new-")]
    value = run_cli("record", "get", realm, "key", "-c", "alpha").stdout
    actual = (
        f"events --after {lost_cursor} exited with status {page.returncode} and listed {messages} of 3 new messages; "
        f"put --expect {lost_version} exited with {summarize_result(stale_put)}; the record is now {value!r}"
    )
    return "invalid_cursor" in page.stderr and "invalid_cursor" in stale_put.stderr, actual


run_case(run_scenario, EXPECTED)
