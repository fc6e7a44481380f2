"""The state of a stream of all realms does not grow with the number of its reader's membership changes.

Trigger: the program never stores a cursor, and its reader is added to one circle and removed from it 50 times. In the
control it stores each cursor.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_python_client

MAX_BYTES = 2048
SOURCE = """
from contextlib import aclosing

async def main():
    connection, cursors = realmlog.Connection([sys.argv[1]]), {}
    async with realmlog.Client(connection, "alpha.json") as owner, realmlog.Client(connection, "guest.json") as guest:
        root = await owner.open_circle("project")
        team = await root.create_circle("team")
        async with aclosing(guest.subscribe_to_all_realms(cursors)) as events:
            for index, change_member in enumerate([team.add_member, team.remove_member] * 50):
                await change_member(guest.credential.identity)
                await root.post_message(str(index))
                async for realm, event in events:
                    if sys.argv[2] == "True":
                        cursors[realm] = event.cursor
                    if event.action["type"] == "message.post" and event.text == str(index):
                        break
    print(len(json.dumps(cursors)))

asyncio.run(main())
"""


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    create_realm("project", "alpha", "guest")
    byte_count = int(run_python_client(SOURCE, alpha.nodes[0].url, IS_CONTROL))
    return byte_count <= MAX_BYTES, f"the cursors have {byte_count} bytes"


run_case(run_scenario, f"the cursors have at most {MAX_BYTES} bytes")
