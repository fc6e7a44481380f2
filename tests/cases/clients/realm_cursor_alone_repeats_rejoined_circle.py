"""A program that stores only the realms' cursors, as under 6391ee76, gets no event twice.

Promise: sdks.md, and SDK-2. Trigger: the reader is removed from a circle whose post it has read, restarts, and is added
again while its stream is open. In the control it stores the markers too.
"""

import json

from harness import IS_CONTROL, Organization, create_realm, run_comparison_case, run_python_client

SOURCE = """
from contextlib import aclosing

async def main():
    connection, cursors, texts = realmlog.Connection([sys.argv[1]]), {}, []
    async with realmlog.Client(connection, "alpha.json") as owner, realmlog.Client(connection, "guest.json") as guest:
        root = await owner.open_circle("project")
        team = await root.create_circle("team")

        async def post_and_read(events, circle, text):
            await circle.post_message(text)
            while text not in texts:
                realm, event = await anext(events)
                cursors[realm] = event.cursor
                if event.action["type"] == "message.post":
                    texts.append(event.text)

        get_cursors = lambda: cursors if sys.argv[2] == "True" else dict(cursors)
        await team.add_member(guest.credential.identity)
        async with aclosing(guest.subscribe_to_all_realms(get_cursors())) as events:
            await post_and_read(events, team, "team")
            await team.remove_member(guest.credential.identity)
            await post_and_read(events, root, "removed")
        async with aclosing(guest.subscribe_to_all_realms(get_cursors())) as events:
            await post_and_read(events, root, "restarted")
            await team.add_member(guest.credential.identity)
            await post_and_read(events, root, "last")
    print(json.dumps(texts))

asyncio.run(main())
"""


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    create_realm("project", "alpha", "guest")
    texts = json.loads(run_python_client(SOURCE, alpha.nodes[0].url, IS_CONTROL))
    return ["hello from guest", "team", "removed", "restarted", "last"], texts


run_comparison_case(run_scenario)
