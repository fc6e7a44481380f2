"""`watch_records` yields a record without its value once a closed realm has redacted that value."""

from pathlib import Path

from harness import create_organization, create_realm, run_case, run_cli, start_process, wait_until
from harness.sdk_clients import build_python_command, build_typescript_command

PYTHON_SOURCE = """
    async def watch_records():
        async with realmlog.connect("alpha") as client:
            async for record in (await client.open_circle("project")).watch_records():
                print(record.key, record.version, "erased" if record.value is None else record.text, flush=True)
    asyncio.run(watch_records())
"""
TYPESCRIPT_SOURCE = """
    const client = realmlog.connect("alpha");
    for await (const record of (await client.openCircle("project")).watchRecords()) {
      console.log(record.key, record.version, record.value === null ? "erased" : record.text);
    }
"""


def read_lines(path):
    return path.read_text().splitlines()


def run_scenario():
    create_organization("alpha")
    realm = create_realm("project", "alpha")
    for value in ("old", "current"):
        run_cli("record", "put", realm, "task", value, "-c", "alpha")
    log_paths = [Path("python.log"), Path("typescript.log")]
    start_process(build_python_command(PYTHON_SOURCE), log_paths[0])
    start_process(build_typescript_command(TYPESCRIPT_SOURCE), log_paths[1])
    wait_until(lambda: all("current" in path.read_text() for path in log_paths), 90, "both watchers have the record")
    (listed_line,) = read_lines(log_paths[0])
    run_cli("realm", "close", realm, "-c", "alpha")
    run_cli("record", "erase", realm, "task", "-c", "alpha")
    assert "current" not in run_cli("record", "get", realm, "task", "-c", "alpha", check=False).stdout
    expected = [listed_line, listed_line.replace("current", "erased")]
    is_erased = wait_until(lambda: all(read_lines(path) == expected for path in log_paths), 15)
    return is_erased, f"the watchers printed {[read_lines(path) for path in log_paths]}"


run_case(run_scenario, "the record, and then the same version without a value")
