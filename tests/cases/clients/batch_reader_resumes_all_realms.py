"""A program that reads a batch from all realms, and then stores its last cursor, gets each event once.

Promise: READ-10, and sdks.md: a subscription resumes with no gap or repeat. Each batch has its own subscription. Trigger:
the reader joins a circle whose backlog is longer than a batch, and later leaves it during a batch and returns. In the
control the reader is in the circle throughout.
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

# A step reads batches until a text starts with "end" or is repeated. The text "pause" is reported inside its batch.
PYTHON_SOURCE = """
from contextlib import aclosing

async def read_batch(client, cursors):
    batch = []
    async with aclosing(client.subscribe_to_all_realms(cursors)) as events:
        async for realm, event in events:
            if event.action["type"] == "message.post":
                batch.append(event)
                if event.text == "pause":
                    print("[]", flush=True)
                if len(batch) == 3 or event.text.startswith("end"):
                    return realm, batch

async def main():
    cursors, texts = {}, []
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "guest.json") as client:
        while True:
            realm, batch = await read_batch(client, cursors)
            texts += [event.text for event in batch]
            cursors[realm] = batch[-1].cursor
            if texts[-1].startswith("end") or len(set(texts)) < len(texts):
                print(json.dumps(texts), flush=True)
                input()

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]]), "guest.json");
const [cursors, texts] = [{}, []];
for (;;) {
  const batch = [];
  for await (const event of client.subscribeToAllRealms({ cursors })) {
    if (event.action.type !== "message.post") continue;
    batch.push(event);
    if (event.text === "pause") console.log("[]");
    if (batch.length === 3 || event.text.startsWith("end")) break;
  }
  texts.push(...batch.map((event) => event.text));
  cursors[batch.at(-1).realm] = batch.at(-1).cursor;
  if (texts.at(-1).startsWith("end") || new Set(texts).size < texts.length) {
    console.log(JSON.stringify(texts));
    await once(process.stdin, "data");
  }
}
"""
BACKLOG = [f"team {index}" for index in range(7)]


def change_membership(command):
    if not IS_CONTROL:
        run_cli("member", command, "project/team", "guest", "-c", "alpha")


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    create_realm("project", "alpha", "guest")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    if IS_CONTROL:
        run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    post_lines("project/team", "alpha", BACKLOG)
    post_lines("project", "alpha", ["end 1"])
    url = alpha.nodes[0].url
    clients = {
        "python": SteppedClient(build_python_command(PYTHON_SOURCE, url), "python.log"),
        "typescript": SteppedClient(build_typescript_command(TYPESCRIPT_SOURCE, url), "typescript.log"),
    }
    for client in clients.values():
        client.read_result()

    def run_steps():
        return {name: sorted(client.run_step()) for name, client in clients.items()}

    change_membership("add")
    post_lines("project", "alpha", ["end 2"])
    expected = dict.fromkeys(clients, sorted(["hello from guest", *BACKLOG, "end 1", "end 2"]))
    if (actual := run_steps()) != expected:
        return expected, actual

    post_lines("project", "alpha", ["pause"])
    run_steps()
    change_membership("remove")
    post_lines("project/team", "alpha", ["missed"])
    post_lines("project", "alpha", ["end 3"])
    for client in clients.values():
        client.read_result()
    change_membership("add")
    post_lines("project", "alpha", ["end 4"])
    later_texts = ["pause", "missed", "end 3", "end 4"]
    return {name: sorted(texts + later_texts) for name, texts in expected.items()}, run_steps()


run_comparison_case(run_scenario)
