"""A stream of all realms continues if its reader is removed from a circle whose backlog it is about to send.

Promise: READ-10. Trigger: the reader is added to each new circle and removed from it within milliseconds, while many of
its streams run. The control does not remove it.
"""

import json
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    build_cli_command,
    create_realm,
    post_lines,
    run_comparison_case,
    run_python_client,
    start_process,
    wait_until,
)

STREAM_COUNT = 24
CLIENT_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "alpha.json") as client:
        root = client.get_circle(sys.argv[2])
        author = next(event.author for event in (await root.list_events()).events if event.text == "hello from guest")
        guest = {key: author[key] for key in ("person", "organization")}

        async def change_members(name):
            for index in range(100):
                circle = await root.create_circle(f"{name}-{index}")
                await circle.post_message("backlog")
                await asyncio.sleep(0.02)
                await circle.add_member(guest)
                await asyncio.sleep(index % 7 / 1000)
                if sys.argv[3] == "False":
                    await circle.remove_member(guest)

        await asyncio.gather(*map(change_members, "abc"))

asyncio.run(main())
"""


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    realm = create_realm("project", "alpha", "guest")
    command = build_cli_command("--json", "tail", "--all", "--from-start", "-c", "guest")
    streams = {Path(f"tail{index}.out"): start_process(command, f"tail{index}.out") for index in range(STREAM_COUNT)}

    def wait_for_text(text):
        def has_finished(path):
            return streams[path].poll() is not None or json.dumps(text) in path.read_text()

        wait_until(lambda: all(map(has_finished, streams)), 60, f"each stream prints {text!r} or ends")

    wait_for_text("hello from guest")
    run_python_client(CLIENT_SOURCE, alpha.nodes[0].url, realm, IS_CONTROL)
    post_lines("project", "alpha", ["last"])
    wait_for_text("last")
    return [], [path.read_text().splitlines()[-1] for path, process in streams.items() if process.poll() is not None]


run_comparison_case(run_scenario)
