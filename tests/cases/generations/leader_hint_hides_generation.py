"""A member's client gets its first receipt after a recovery from a follower, while the mirror lacks the succession.

Only that follower has asked the station for the generation, and its response sends the client to the leader. The
client's next put expects the version of a lost commit, and must not replace the value that has taken its position.
In the control, the client knows only the follower.
"""

import os
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    ThrottledLink,
    build_python_command,
    create_realm,
    find_leader,
    post_message,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
    wait_for_head,
)

# On a slow machine, the age of the basis would make the client read the head before its first put.
CLIENT_SOURCE = """
realmlog.session.MAX_BASIS_AGE_SECONDS = 3600

async def main():
    async with realmlog.Client(realmlog.Connection(sys.argv[2:]), "beta.json") as client:
        circle = client.get_circle(sys.argv[1])
        print(json.dumps(await circle.get_record("other")), flush=True)
        await asyncio.to_thread(sys.stdin.readline)
        outcomes = []
        for value, expected in [("confirmed", "any"), ("stale", int(open("lost.version").read()))]:
            try:
                outcomes.append((await circle.put_record("key", value, expected=expected)).cursor)
            except realmlog.RealmlogError as error:
                outcomes.append(error.code)
        print(json.dumps(outcomes), flush=True)

asyncio.run(main())
"""


def run_scenario():
    link = ThrottledLink("connection")
    alpha, beta = Organization("alpha", prepare_node=link.add_node), Organization("beta", 3, prepare_node=link.add_node)
    realm = create_realm("project", "alpha", "beta")
    wait_for_head(realm, alpha.nodes[0], *beta.nodes)
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    beta.stop_servers()
    post_message(realm, "lost")
    lost_cursor = run_json("record", "put", realm, "key", "lost", "-c", "alpha")["cursor"]
    Path("lost.version").write_text(str(int(lost_cursor.split(".")[0]) * 4096))
    alpha.restore_backup("alpha.backup")
    beta.start_servers()
    alpha.recover_station()
    retry_cli("events", realm, "-c", "alpha")

    leader = find_leader(beta.nodes)
    follower = next(node for node in beta.nodes if node is not leader)
    follower.wait_until_ready()
    endpoints = [follower.url] if IS_CONTROL else [follower.url, leader.url]
    client = SteppedClient(build_python_command(CLIENT_SOURCE, realm, *endpoints), "client.log")
    client.read_result()
    # The succession's commit takes 10 s to reach the member.
    link.bytes_per_second = 100_000
    post_message(realm, os.urandom(500_000).hex())
    print(f"the lost cursor is {lost_cursor}, and the puts give {client.run_step()}")
    link.bytes_per_second = None
    return "confirmed", run_cli("record", "get", realm, "key", "-c", "alpha").stdout


run_comparison_case(run_scenario)
