"""A program can resume at each event of a backlog that its first subscription to all realms has delivered.

Promise: READ-10. Each program copies its cursors before and after it stores a post's, and resumes from each copy: whole,
and without the markers. Trigger: the reader joins the circle after its stream has passed the posts. In the control the
reader is in the circle throughout.
"""

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    build_python_command,
    build_typescript_command,
    create_realm,
    post_lines,
    run_cli,
    run_comparison_case,
)

PYTHON_SOURCE = """
from contextlib import aclosing

async def read_posts(client, cursors, copies=None):
    texts = []
    async with aclosing(client.subscribe_to_all_realms(cursors)) as events:
        async for realm, event in events:
            before = dict(cursors)
            cursors[realm] = event.cursor
            if event.action["type"] != "message.post":
                continue
            if event.text == "last":
                return texts
            texts.append(event.text)
            if copies is not None and event.text.startswith("team"):
                copies += [(texts[:-1], before), (texts[:], dict(cursors)), (texts[:], {realm: event.cursor})]
            elif copies is not None and event.text == "passed":
                print("null", flush=True)
                input()

async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "guest.json") as client:
        await read_posts(client, {}, copies := [])
        print(json.dumps([texts + await read_posts(client, cursors) for texts, cursors in copies]), flush=True)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]]), "guest.json");
async function readPosts(cursors, copies) {
  const texts = [];
  for await (const { realm, cursor, action, text } of client.subscribeToAllRealms({ cursors })) {
    const before = { ...cursors };
    cursors[realm] = cursor;
    if (action.type !== "message.post") continue;
    if (text === "last") return texts;
    texts.push(text);
    if (copies && text.startsWith("team")) {
      copies.push([texts.slice(0, -1), before], [[...texts], { ...cursors }], [[...texts], { [realm]: cursor }]);
    } else if (copies && text === "passed") {
      console.log("null");
      await once(process.stdin, "data");
    }
  }
}
const [copies, results] = [[], []];
await readPosts({}, copies);
for (const [texts, cursors] of copies) results.push([...texts, ...(await readPosts(cursors))]);
console.log(JSON.stringify(results));
"""
POSTS = ["team 1", "team 2", "team 3"]


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    create_realm("project", "alpha", "guest")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    add_guest = lambda: run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    if IS_CONTROL:
        add_guest()
    post_lines("project/team", "alpha", POSTS)
    post_lines("project", "alpha", ["passed"])
    url = alpha.nodes[0].url
    clients = {
        "python": SteppedClient(build_python_command(PYTHON_SOURCE, url), "python.log"),
        "typescript": SteppedClient(build_typescript_command(TYPESCRIPT_SOURCE, url), "typescript.log"),
    }
    for client in clients.values():
        client.read_result()
    if not IS_CONTROL:
        add_guest()
    post_lines("project", "alpha", ["last"])
    expected = [["hello from guest", "passed", *POSTS]] * 3 * len(POSTS)
    actual = {name: list(map(sorted, client.run_step())) for name, client in clients.items()}
    return dict.fromkeys(clients, expected), actual


run_comparison_case(run_scenario)
