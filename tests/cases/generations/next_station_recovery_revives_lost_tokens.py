"""A station's recovery forgets the generation that a realm got at its former station, so lost tokens are valid again.

alpha loses a record's value in a recovery, which starts a generation. Another value takes its position. The realm then
moves to beta, which is restored from a backup that precedes all that, and loses no commit. A put that expects the lost
version then overwrites the confirmed value. The control takes beta's backup after the transfer.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

EXPECTED = "the lost cursor and version fail in both organizations, and the record keeps its confirmed value"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        beta.nodes[0].run_command("station", "backup", "beta.backup")

    def put_record(value, expected, **options):
        return run_cli("record", "put", realm, "key", value, "--expect", expected, "-c", "alpha", **options)

    def list_events(context):
        return run_cli("events", realm, "--after", lost_cursor, "-c", context, check=False)

    beta.stop_servers()
    lost_cursor = run_json("record", "put", realm, "key", "lost", "-c", "alpha")["cursor"]
    lost_version = int(lost_cursor.split(".")[0]) * 4096
    alpha.restore_backup("alpha.backup")
    beta.start_servers()
    alpha.recover_station()
    put_record("confirmed", "absent")

    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", beta.nodes[0].directory)
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "alpha")
    assert wait_until(lambda: "after the transfer" in run_cli("events", realm, "-c", "alpha").stdout, 20)
    assert all("invalid_cursor" in list_events(context).stderr for context in ["alpha", "beta"])
    assert put_record("stale", lost_version, check=False).returncode != 0
    if IS_CONTROL:
        beta.nodes[0].run_command("station", "backup", "beta.backup")

    beta.restore_backup("beta.backup")
    beta.recover_station()
    retry_cli("post", realm, "after the second recovery", "-c", "alpha")
    pages = [list_events(context) for context in ["alpha", "beta"]]
    put = put_record("stale", lost_version, check=False)
    value = run_cli("record", "get", realm, "key", "-c", "beta").stdout
    return value == "confirmed" and all("invalid_cursor" in page.stderr for page in pages), (
        f"events --after {lost_cursor}: statuses {[page.returncode for page in pages]}; "
        f"put --expect {lost_version}: {summarize_result(put)}; the value is {value!r}"
    )


run_case(run_scenario, EXPECTED)
