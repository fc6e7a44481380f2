"""A repeated takeover does not ask a former station without a member for its generation, so lost tokens are valid again.

alpha loses a record's value in a recovery, leaves the realm and transfers it to beta. beta is restored from a backup that
precedes all that, and recovers while alpha is down. alpha then returns. The control keeps alpha's member in the realm.
"""

import sys

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, run_json, summarize_result

EXPECTED = "the lost cursor and version fail, and the record keeps its confirmed value"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("member", "set-role", realm, beta.person_reference, "owner", "-c", "alpha")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    beta.nodes[0].run_command("station", "backup", "beta.backup")

    def put_record(value, expected, **options):
        return run_cli("record", "put", realm, "key", value, "--expect", expected, "-c", "beta", **options)

    def list_events():
        return run_cli("events", realm, "--after", lost_cursor, "-c", "beta", check=False)

    beta.stop_servers()
    lost_cursor = run_json("record", "put", realm, "key", "lost", "-c", "alpha")["cursor"]
    alpha.restore_backup("alpha.backup")
    beta.start_servers()
    lost_version = int(lost_cursor.split(".")[0]) * 4096
    alpha.recover_station()
    put_record("confirmed", "absent")
    if not IS_CONTROL:
        run_cli("member", "leave", realm, "-c", "alpha")

    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", beta.nodes[0].directory)
    run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
    assert "invalid_cursor" in list_events().stderr

    if "--no-skip" in sys.argv:
        beta.restore_backup("beta.backup")
        beta.recover_station()
    else:
        alpha.stop_servers()
        beta.restore_backup("beta.backup")
        beta.recover_station("--skip-unreachable", "--wait", 2)
        alpha.start_servers()
    retry_cli("post", realm, "after the second recovery", "-c", "beta")
    page = list_events()
    put = put_record("stale", lost_version, check=False)
    value = run_cli("record", "get", realm, "key", "-c", "beta").stdout
    return value == "confirmed" and "invalid_cursor" in page.stderr, (
        f"events --after {lost_cursor}: status {page.returncode}; "
        f"put --expect {lost_version}: {summarize_result(put)}; the value is {value!r}"
    )


run_case(run_scenario, EXPECTED)
