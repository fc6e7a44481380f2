"""A program that stores only each event's cursor under its realm resumes the stream of all realms with no repeat.

Promise: sdks.md of 6391ee76, "store these to resume". Trigger: the last stored event is one of a backlog, so the realm's
cursor has moved back, and the program has no markers. In the control the reader is in the circle throughout.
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

SOURCE = """
from contextlib import aclosing

async def main():
    rows, texts = {}, []
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "guest.json") as client:
        for last_text in "team", "last":
            async with aclosing(client.subscribe_to_all_realms(dict(rows))) as events:
                async for realm, event in events:
                    rows[realm] = event.cursor
                    if event.action["type"] == "message.post":
                        texts.append(event.text)
                        if event.text == "passed" and texts.count("passed") == 1:
                            print("null", flush=True)
                            input()
                        if event.text == last_text:
                            break
    print(json.dumps(texts), flush=True)

asyncio.run(main())
"""


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    create_realm("project", "alpha", "guest")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    add_guest = lambda: run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    if IS_CONTROL:
        add_guest()
    post_lines("project/team", "alpha", ["team"])
    post_lines("project", "alpha", ["passed"])
    client = SteppedClient(build_python_command(SOURCE, alpha.nodes[0].url), "python.log")
    client.read_result()
    if not IS_CONTROL:
        add_guest()
    post_lines("project", "alpha", ["last"])
    return ["hello from guest", "last", "passed", "team"], sorted(client.run_step())


run_comparison_case(run_scenario)
