"""A generation that 0.3.0 has stored keeps its tokens, and enters the log only once every member can decode that.

After it has, a new member gives the same tokens while the station is down.
"""

import json

from harness import (
    BINARY,
    BINARY_0_3_0,
    create_organization,
    create_realm,
    invite_person,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    run_python_client,
    summarize_result,
    wait_for_head,
    wait_until,
)

CLIENT_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "alpha.json") as client:
        committed = await client.get_circle(sys.argv[2]).post_message("x")
        print(committed.receipt["handoff_hash"] is not None)

asyncio.run(main())
"""


def upgrade_node(node):
    node.binary = BINARY
    node.restart_server()
    node.wait_until_ready()


def run_scenario():
    (station,), (member,) = (create_organization(name, binary=BINARY_0_3_0) for name in ("alpha", "beta"))
    realm = create_realm("project", "alpha", "beta", binary=BINARY_0_3_0)
    wait_for_head(realm, station, member)
    station.run_command("station", "backup", "alpha.backup")
    member.stop_server()
    lost_cursor = run_json("post", realm, "lost", "-c", "alpha")["cursor"]
    restore_backup(station, "alpha.backup")
    member.start_server()
    recover_station(station, "alpha")
    cursor = json.loads(retry_cli("post", realm, "after the recovery", "-c", "alpha", "--json").stdout)["cursor"]

    def post_succession():
        """Post, and return whether that commit has a succession."""
        return run_python_client(CLIENT_SOURCE, station.url, realm) == "True"

    upgrade_node(station)
    assert not wait_until(post_succession, 12, interval_seconds=1), "a succession, while beta runs 0.3.0"
    wait_for_head(realm, station, member)
    upgrade_node(member)
    wait_until(post_succession, 30, "the succession", interval_seconds=1)
    assert not post_succession(), "a second succession"

    (newcomer,) = create_organization("gamma")
    invite_person("gamma", "project", "alpha")
    wait_for_head(realm, station, member, newcomer)
    station.stop_server()
    results = []
    for name in ("beta", "gamma"):
        assert cursor in retry_cli("events", realm, "-c", name, "--json").stdout, f"{name} has changed the tokens"
        results.append(run_cli("events", realm, "--after", lost_cursor, "-c", name, check=False))
    return all("invalid_cursor" in result.stderr for result in results), str(list(map(summarize_result, results)))


run_case(run_scenario, "the tokens are unchanged, and the lost cursor fails at every member")
