"""After a recovery has lost a redaction, the station still reports `redacted` and `record erase` skips the value.

The put is archived without its body, because a younger commit redacts it. That commit reaches neither the archive nor the
stopped member before the station loses its disk. The member then serves the value for good, although a repeated
`record erase` succeeds. `--control` omits the first erasure.
"""

import time
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, wait_until

EXPECTED = "after a successful record erase, the member reads the earlier value as redacted"


def is_archived(marker):
    return any(marker in path.read_bytes() for path in Path("archive").rglob("*.messages"))


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    Path("archive").mkdir()
    alpha.stop_servers()
    with open("alpha0/node.toml", "a") as config_file:
        config_file.write('[storage]\nmin_local_history = "10s"\n')
        config_file.write(f'[archive]\ndirectory = "{Path("archive").resolve()}"\ninterval = "1s"\n')
    alpha.start_servers()
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    put_id = run_json("record", "put", realm, "key", "confidential", "-c", "alpha")["event_id"]
    run_cli("record", "put", realm, "key", "public", "-c", "alpha")
    run_cli("post", realm, "archive-marker", "-c", "alpha")

    def get_body_status(context):
        return run_json("events", realm, "--id", put_id, "-c", context)["event"]["body_status"]

    time.sleep(6)
    assert get_body_status("beta") == "available"
    beta.stop_servers()
    if not IS_CONTROL:
        run_cli("record", "erase", realm, "key", "-c", "alpha")
    assert wait_until(lambda: is_archived(b"archive-marker"), 30)
    time.sleep(1)
    alpha.restore_backup("station.backup")
    beta.start_servers()
    alpha.recover_station()
    statuses = {context: get_body_status(context) for context in ("alpha", "beta")}
    erasure = run_cli("record", "erase", realm, "key", "-c", "alpha").stdout.strip()
    is_redacted = wait_until(lambda: get_body_status("beta") == "redacted", 10)
    return (
        is_redacted,
        f"after the recovery: {statuses}; record erase: {erasure!r}; then beta: {get_body_status('beta')}",
    )


run_case(run_scenario, EXPECTED)
