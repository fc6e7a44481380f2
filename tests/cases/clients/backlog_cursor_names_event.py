"""The cursor of a backlog event gives its record's version, and works as `after` and `before`.

Promise: READ-4, READ-10, SDK-2. Trigger: the reader joins the circle after its first stream of all realms has passed the
circle's events. In the control the reader is in the circle throughout.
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
async def main():
    events = {}
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "guest.json") as client:
        async for realm, event in client.subscribe_to_all_realms({}):
            events[event.text] = event
            if event.text == "passed":
                print("null", flush=True)
                input()
            if event.text == "last":
                break
        circle, cursor = client.get_circle(realm, events["team 2"].circle), events["team 2"].cursor
        pages = [await circle.list_events(action="message.post", **{name: cursor}) for name in ("before", "after")]
        result = [[event.text for event in page.events] for page in pages]
        result += [(await anext(circle.subscribe(cursor))).text]
        version = realmlog.protocol.compute_record_version(events["value"].cursor)
        print(json.dumps([*result, version == (await circle.get_record("key")).version]), flush=True)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]]), "guest.json");
const events = {};
for await (const event of client.subscribeToAllRealms({ cursors: {} })) {
  events[event.text] = event;
  if (event.text === "passed") {
    console.log("null");
    await once(process.stdin, "data");
  }
  if (event.text === "last") break;
}
const { realm, circle: circleId, cursor } = events["team 2"];
const [circle, result] = [client.getCircle(realm, circleId), []];
for (const name of ["before", "after"]) {
  result.push((await circle.listEvents({ action: "message.post", [name]: cursor })).events.map((event) => event.text));
}
result.push((await circle.subscribe({ after: cursor }).next()).value.text);
const { version } = await circle.getRecord("key");
const [commitNumber, entryIndex] = events.value.cursor.split(".").map(Number);
console.log(JSON.stringify([...result, commitNumber * 4096 + entryIndex === version]));
"""


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    create_realm("project", "alpha", "guest")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    add_guest = lambda: run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    if IS_CONTROL:
        add_guest()
    run_cli("record", "put", "project/team", "key", "value", "-c", "alpha")
    post_lines("project/team", "alpha", ["team 1", "team 2", "team 3"])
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
    post_lines("project/team", "alpha", ["last"])
    actual = {name: client.run_step() for name, client in clients.items()}
    return dict.fromkeys(clients, [["team 1"], ["team 3", "last"], "team 3", True]), actual


run_comparison_case(run_scenario)
