"""A member's client writes the first commit after a recovery, and then expects the version that the lost one had."""

import json
from types import SimpleNamespace

from harness import (
    create_organization,
    create_realm,
    recover_station,
    restore_backup,
    retry_cli,
    run_cli,
    run_json,
    run_python_client,
    wait_for_head,
)

CLIENT_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]], retry_timeout=20), "beta.json") as client:
        circle = client.get_circle(sys.argv[2])
        committed = await circle.put_record("key", "confirmed", expected="any")
        try:
            await circle.put_record("key", "stale", expected=int(sys.argv[3]))
            outcome = "committed"
        except realmlog.RealmlogError as error:
            outcome = error.code
        print(json.dumps([committed.cursor, outcome]))

asyncio.run(main())
"""


def overwrite_with_lost_version(member_binary):
    """Return beta's page after the lost cursor, the cursor of its first put, the second's outcome, and the value."""
    (station,), (member,) = create_organization("alpha"), create_organization("beta", binary=member_binary)
    realm = create_realm("project", "alpha", "beta")
    wait_for_head(realm, station, member)
    station.run_command("station", "backup", "alpha.backup")
    member.stop_server()
    lost_cursor = run_json("record", "put", realm, "key", "lost", "-c", "alpha")["cursor"]
    restore_backup(station, "alpha.backup")
    member.start_server()
    recover_station(station, "alpha")
    retry_cli("events", realm, "-c", "alpha")
    lost_page = run_cli("events", realm, "--after", lost_cursor, "--retry-timeout", "5s", "-c", "beta", check=False)
    # The member forgets what that read has made it ask.
    member.restart_server()
    member.wait_until_ready()
    lost_version = int(lost_cursor.split(".")[0]) * 4096
    cursor, outcome = json.loads(run_python_client(CLIENT_SOURCE, member.url, realm, lost_version))
    value = run_cli("record", "get", realm, "key", "-c", "alpha").stdout
    return SimpleNamespace(realm=realm, lost_page=lost_page, cursor=cursor, outcome=outcome, value=value)
