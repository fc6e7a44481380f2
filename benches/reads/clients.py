"""Times reads of the realm of `bench reads`. Usage: clients.py python|cli|mcp|console..."""

import asyncio
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Awaitable, Callable
from typing import Any

import realmlog

BINARY = os.environ["REALMLOG_BINARY"]
PAGE_ITEMS = 50
CIRCLE_COUNT = 8


async def time_read(name: str, sample_count: int, read: Callable[[], Awaitable[int]]) -> None:
    """Print the percentiles of `read`, which returns its number of items."""
    durations = []
    for _ in range(sample_count):
        start_time = time.perf_counter()
        item_count = await read()
        durations.append((time.perf_counter() - start_time) * 1000)
        if item_count == 0:
            sys.exit(f"{name} returned no item")
    durations.sort()
    median, p99 = durations[sample_count // 2], durations[sample_count * 99 // 100]
    print(f"{name}: p50 {median:.1f} ms, p99 {p99:.1f} ms", flush=True)


def choose_prefix(event_count: int) -> str:
    return f"task/{random.randrange(event_count // 1000):07}"


async def time_python(client: realmlog.Client, event_count: int) -> None:
    root = await client.open_circle("realm")
    circles = [await client.open_circle(f"realm/{index}") for index in range(1, CIRCLE_COUNT)]
    edits = (await root.list_events(action="message.edit", all_circles=True)).events
    first_time = (await root.list_events(limit=1)).events[0].timestamp
    last_time = (await root.get_head())["timestamp"]

    async def count_events(circle: realmlog.Circle, **query: Any) -> int:
        return len((await circle.list_events(limit=PAGE_ITEMS, **query)).events)

    async def count_records() -> int:
        page = await root.list_record_page(choose_prefix(event_count), limit=PAGE_ITEMS)
        return len(page.records)

    newest = {"newest_first": True, "all_circles": True}
    reads: dict[str, Callable[[], Awaitable[int]]] = {
        "newest": lambda: count_events(root, **newest),
        "circle": lambda: count_events(random.choice(circles), newest_first=True),
        "author": lambda: count_events(root, author=client.credential.identity, **newest),
        "action": lambda: count_events(root, action="message.edit", **newest),
        "time": lambda: count_events(
            root, since=random.randint(first_time, last_time), all_circles=True
        ),
        "message": lambda: count_events(
            root, message=random.choice(edits).action["post"], **newest
        ),
        "prefix": count_records,
    }
    for name, read in reads.items():
        await time_read(f"Python {name}", 1000, read)


def run_command(*arguments: str) -> Any:
    return json.loads(subprocess.check_output([BINARY, "--json", *arguments]))


async def time_cli(_: realmlog.Client, event_count: int) -> None:
    async def count_items(field: str, *arguments: str) -> int:
        return len(run_command(*arguments, "--limit", str(PAGE_ITEMS))[field])

    def choose_circle() -> str:
        return f"realm/{random.randrange(1, CIRCLE_COUNT)}"

    await time_read(
        "CLI circle", 200, lambda: count_items("events", "events", choose_circle(), "--newest")
    )
    arguments = ["records", "record", "list", "realm", "--prefix"]
    await time_read("CLI prefix", 200, lambda: count_items(*arguments, choose_prefix(event_count)))


async def time_mcp(_: realmlog.Client, event_count: int) -> None:
    with tempfile.TemporaryDirectory() as directory:
        path = f"{directory}/agent.json"
        run_command("grant", "issue", "reader", "--output", path, "--realm", "realm")
        command = [BINARY, "mcp", "--credential", path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:

            def call_method(method: str, **parameters: Any) -> Any:
                assert server.stdin and server.stdout
                request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
                server.stdin.write(json.dumps(request).encode() + b"\n")
                server.stdin.flush()
                return json.loads(server.stdout.readline())["result"]

            async def count_items(field: str, tool: str, **arguments: Any) -> int:
                result = call_method("tools/call", name=tool, arguments=arguments)
                return len(result["structuredContent"][field])

            info = {"name": "benchmark", "version": "1"}
            call_method(
                "initialize", protocolVersion="2025-06-18", capabilities={}, clientInfo=info
            )
            await time_read(
                "MCP newest",
                500,
                lambda: count_items("events", "read", circle="realm", newest_first=True),
            )
            await time_read(
                "MCP prefix",
                500,
                lambda: count_items(
                    "records", "list", circle="realm", prefix=choose_prefix(event_count)
                ),
            )


# Performs an action, and resolves with the number of rows once the list shows another page.
CONSOLE_SCRIPT = """
const [action, resolve] = arguments;
const click = (id, text) =>
  [...document.querySelectorAll(`#${id} button`)].find((item) => item.textContent === text).click();
eval(action);
const poll = () => {
  const count = document.querySelectorAll("#timeline button").length;
  count ? requestAnimationFrame(() => resolve(count)) : setTimeout(poll);
};
poll();
"""


async def time_console(_: realmlog.Client, event_count: int) -> None:
    with subprocess.Popen(["chromedriver", "--port=0"], stdout=subprocess.PIPE) as driver:
        assert driver.stdout
        line = next(line for line in driver.stdout if b"successfully on port" in line)
        url = f"http://127.0.0.1:{int(line.split()[-1].rstrip(b'.'))}/session"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def send_command(path: str, **body: Any) -> Any:
            with opener.open(url + path, json.dumps(body).encode()) as response:
                return json.load(response)["value"]

        async def count_rows(action: str) -> int:
            count: int = send_command("/execute/async", script=CONSOLE_SCRIPT, args=[action])
            return count

        async def open_console() -> int:
            send_command("/refresh")
            return await count_rows("")

        options = {"args": ["--headless", "--no-sandbox", "--no-proxy-server"]}
        session = send_command("", capabilities={"alwaysMatch": {"goog:chromeOptions": options}})
        url += f"/{session['sessionId']}"
        try:
            send_command("/url", url=run_command("console")["url"])
            await time_read("console open", 30, open_console)
            await time_read("console older", 30, lambda: count_rows("click('paging', 'Older')"))
            await time_read(
                "console circle",
                30,
                lambda: count_rows(f"click('circles', '{random.randrange(1, CIRCLE_COUNT)}')"),
            )
            await count_rows(
                "click('circles', 'realm'); document.getElementById('show-records').click()"
            )
            action = (
                "const input = document.getElementById('prefix'); input.value = '{}';"
                "input.dispatchEvent(new Event('input', {{ bubbles: true }}))"
            )
            await time_read(
                "console prefix", 30, lambda: count_rows(action.format(choose_prefix(event_count)))
            )
        finally:
            opener.open(urllib.request.Request(url, method="DELETE")).close()
            driver.terminate()


async def time_clients(names: list[str]) -> None:
    timers = {"python": time_python, "cli": time_cli, "mcp": time_mcp, "console": time_console}
    random.seed(1)
    async with realmlog.connect() as client:
        head = await (await client.open_circle("realm")).get_head()
        for name in names:
            await timers[name](client, head["event_count"])


asyncio.run(time_clients(sys.argv[1:]))
