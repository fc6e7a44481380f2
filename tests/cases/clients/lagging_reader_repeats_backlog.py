"""A program that stores the cursor of an earlier event than the last one that it has taken gets no event twice.

Promise: READ-10, and sdks.md: a subscription resumes with no gap or repeat. The program takes three posts, as a pool of
workers does, and stores the second one's cursor. Trigger: they are a circle's backlog. In the control the reader is in
the circle throughout.
"""

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    build_python_command,
    create_realm,
    post_lines,
    run_cli,
    run_comparison_case,
)

CLIENT_SOURCE = """
from contextlib import aclosing

async def take_posts(client, cursors, last_text):
    posts = []
    async with aclosing(client.subscribe_to_all_realms(cursors)) as events:
        async for _, event in events:
            posts += [event] if event.action["type"] == "message.post" else []
            if event.text == last_text:
                return posts

async def main():
    cursors, realm = {}, sys.argv[2]
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "guest.json") as client:
        cursors[realm] = (await take_posts(client, cursors, "passed"))[-1].cursor
        print("null", flush=True)
        input()
        cursors[realm] = (await take_posts(client, cursors, "team 3"))[1].cursor
        print(json.dumps([post.text for post in await take_posts(client, cursors, "last")]), flush=True)

asyncio.run(main())
"""


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    realm = create_realm("project", "alpha", "guest")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    post_backlog = lambda: post_lines("project/team", "alpha", ["team 1", "team 2", "team 3"])
    add_guest = lambda: run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    before_stream, after_stream = (add_guest, post_backlog) if IS_CONTROL else (post_backlog, add_guest)
    before_stream()
    post_lines("project", "alpha", ["passed"])
    client = SteppedClient(build_python_command(CLIENT_SOURCE, alpha.nodes[0].url, realm), "python.log")
    client.read_result()
    after_stream()
    post_lines("project", "alpha", ["last"])
    return ["team 3", "last"], client.run_step()


run_comparison_case(run_scenario)
