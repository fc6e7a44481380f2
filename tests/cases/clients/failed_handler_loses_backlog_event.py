"""The documented loop over all realms gets an event again if its handler has failed before storing the cursor.

Promise: READ-10, and sdks.md: a subscription resumes with no gap. Each program fails once at every post, and subscribes
again with its `cursors`. Trigger: the reader joins the circle after its stream has passed the posts. In the control the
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

async def main():
    cursors, failed_texts, texts = {}, set(), []
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "guest.json") as client:
        for last_text in "passed", "last":
            while last_text not in texts:
                async with aclosing(client.subscribe_to_all_realms(cursors)) as events:
                    async for realm, event in events:
                        if event.action["type"] == "message.post":
                            if event.text not in failed_texts:
                                failed_texts.add(event.text)
                                break
                            texts.append(event.text)
                        cursors[realm] = event.cursor
                        if last_text in texts:
                            break
            print(json.dumps(texts), flush=True)
            input()

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]]), "guest.json");
const [cursors, failedTexts, texts] = [{}, new Set(), []];
for (const lastText of ["passed", "last"]) {
  while (!texts.includes(lastText)) {
    for await (const { realm, cursor, action, text } of client.subscribeToAllRealms({ cursors })) {
      if (action.type === "message.post") {
        if (!failedTexts.has(text)) {
          failedTexts.add(text);
          break;
        }
        texts.push(text);
      }
      cursors[realm] = cursor;
      if (texts.includes(lastText)) break;
    }
  }
  console.log(JSON.stringify(texts));
  await once(process.stdin, "data");
}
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
    expected = sorted(["hello from guest", "passed", "last", *POSTS])
    return dict.fromkeys(clients, expected), {name: sorted(client.run_step()) for name, client in clients.items()}


run_comparison_case(run_scenario)
