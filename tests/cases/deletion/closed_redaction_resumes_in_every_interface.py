"""Each interface delivers the redactions of a closed realm at a member, and resumes after any of them.

A cursor of another list repeats the redactions instead of skipping one.
"""

import json

from harness import (
    McpServer,
    create_organization,
    create_shared_realm,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)
from harness.sdk_clients import run_python_client, run_typescript_client

PYTHON_SOURCE = """
    async def print_next_post():
        async with realmlog.connect("beta") as client:
            async for event in (await client.open_circle(sys.argv[1])).subscribe(after=sys.argv[2]):
                return print(event.action["post"])
    asyncio.run(print_next_post())
"""
TYPESCRIPT_SOURCE = """
    const circle = await realmlog.connect("beta").openCircle(process.argv[2]);
    for await (const event of circle.subscribe({ after: process.argv[3] })) {
      console.log(event.action.post);
      process.exit(0);
    }
"""


def read_stream(*arguments, count):
    output = run_cli("tail", *arguments, "--count", count, "--json", "-c", "beta").stdout
    return [json.loads(line) for line in output.splitlines()]


def list_posts(events):
    return [event["action"]["post"] for event in events]


def run_scenario():
    create_organization("alpha")
    create_organization("beta")
    realm = create_shared_realm("project")
    posts = [run_json("post", realm, f"text {index}", "-c", "alpha")["event_id"] for index in range(3)]
    for command, option in ("events", "--after"), ("events", "--before"), ("tail", "--after"):
        result = run_cli(command, realm, option, "3.4096", "-c", "alpha", check=False)
        assert "invalid_cursor" in result.stderr, f"an open realm accepts a redaction's cursor in {command} {option}"
    run_cli("realm", "close", realm, "-c", "alpha")
    log_end = run_json("events", realm, "-c", "alpha")["cursor"]
    for post in posts:
        run_cli("message", "redact", realm, post, "-c", "alpha")
    wait_until(lambda: read_body_status(realm, posts[-1], "beta") == "redacted", 60, "beta has the redactions")

    page = run_json("events", realm, "--after", log_end, "-c", "beta")
    assert list_posts(page["events"]) == posts, page
    assert run_json("events", realm, "--after", page["cursor"], "-c", "beta")["events"] == []
    log_events = run_json("events", realm, "--before", page["cursor"], "-c", "beta")["events"]
    message_ids = [event["message_id"] for event in log_events if event["event_id"] in posts]
    assert [event["message_id"] for event in page["events"]] == message_ids

    assert read_stream(realm, "--after", log_end, count=3) == page["events"]
    first_cursor = page["events"][0]["cursor"]
    assert list_posts(read_stream(realm, "--after", first_cursor, count=2)) == posts[1:]
    assert posts[1] in run_python_client(PYTHON_SOURCE, realm, first_cursor)
    assert posts[1] in run_typescript_client(TYPESCRIPT_SOURCE, realm, first_cursor)
    commit_number, index = map(int, first_cursor.split("."))
    for other_index in (index ^ 1, index + 9 * 4096):
        assert list_posts(read_stream(realm, "--after", f"{commit_number}.{other_index}", count=3)) == posts

    all_realms = ["--all", "--cursor-file", "cursors.json"]
    assert list_posts(read_stream(*all_realms, count=1) + read_stream(*all_realms, count=2)) == posts

    run_cli("grant", "issue", "worker", "-o", "worker.json", "-c", "beta")
    server = McpServer("-c", "beta", "--credential", "worker.json")
    result = server.call_tool("wait", circle=realm, after=page["events"][1]["cursor"], timeout_seconds=30)
    assert [event["cursor"] for event in result["events"]] == [page["cursor"]], result
    result = server.call_tool("wait", circle=realm, after=result["cursor"], timeout_seconds=1)
    return (result["events"], result["cursor"]) == ([], page["cursor"]), f"the last wait: {result}"


run_case(run_scenario, "each redaction once, in order")
