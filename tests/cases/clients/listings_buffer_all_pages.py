"""`events` and `record list` use memory for one page, however many they print. `--control` lists one page."""

import json
import os
import subprocess
from pathlib import Path

from harness import BINARY, IS_CONTROL, create_organization, create_realm, run_case
from harness.sdk_clients import run_python_client

ITEM_COUNT = 1500
ITEM_BYTES = 65_536
# The listed contents alone have 94 MiB, and a whole listing needs them three times.
MAX_RESIDENT_MIB = 150
PYTHON_SOURCE = """
    async def put_records():
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle(sys.argv[1])
            for start in range(0, int(sys.argv[2]), 100):
                keys = [f"key-{index:04}" for index in range(start, start + 100)]
                await asyncio.gather(*(circle.put_record(key, "x" * int(sys.argv[3])) for key in keys))
    asyncio.run(put_records())
"""


def measure_resident_mib(output_name, *arguments):
    with open(output_name, "wb") as output_file:
        process = subprocess.Popen([BINARY, *map(str, arguments), "-c", "alpha"], stdout=output_file)
    _, wait_status, usage = os.wait4(process.pid, 0)
    assert wait_status == 0, f"{arguments} ended with wait status {wait_status}"
    return usage.ru_maxrss // 1024


def run_scenario():
    create_organization("alpha")
    realm = create_realm("large", "alpha")
    run_python_client(PYTHON_SOURCE, realm, str(ITEM_COUNT), str(ITEM_BYTES))
    limit = 10 if IS_CONTROL else ITEM_COUNT - 1
    commands = {"events": ["events", realm, "--action", "record.put"], "records": ["record", "list", realm]}
    resident_mib = {
        name + suffix: measure_resident_mib(name + suffix, *command, "--limit", limit, *options)
        for name, command in commands.items()
        for suffix, options in [(".txt", []), (".json", ["--json"])]
    }

    for name in commands:
        page = json.loads(Path(f"{name}.json").read_text())
        keys = [item["key"] for item in page[name]]
        assert len(keys) == len(set(keys)) == limit and (name == "events" or keys == sorted(keys)), name
        assert page["head"] and (page.get("has_more") or page["next"]), name
        _, *rows, hint = Path(f"{name}.txt").read_text().splitlines()
        assert all(key in row for key, row in zip(keys, rows, strict=True)), name
        assert hint.endswith(f"--after {page.get('cursor') or page['next']}"), hint
    return max(resident_mib.values()) < MAX_RESIDENT_MIB, f"resident MiB: {resident_mib}"


run_case(run_scenario, f"less than {MAX_RESIDENT_MIB} MiB of resident memory")
