"""A search by author in dropped history fails with the permanent error `unknown_evidence` if bundles are collected meanwhile.

The station is slowed with SIGSTOP, so that the search outlasts a collection. Needs aiohttp and pynacl, for the SDK.
With --control no other realm fills the member's disk during the search, so no collection starts.
"""

import json
import signal
import subprocess
import threading
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    get_person_reference,
    invite_person,
    post_filler,
    post_from_agents,
    run_case,
    run_cli,
    run_json,
    start_process,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "1s"\n'
EXPECTED = "the search succeeds, or fails with a retryable error"


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta", tables=STORAGE_TABLE)
    create_organization("gamma")
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    run_cli("realm", "create", "busy", "-c", "gamma")
    invite_person("beta", "project", "alpha", "--role", "admin")
    invite_person("beta", "busy", "gamma")
    post_from_agents(station, "alpha", realm_id, 4000, 4000, 4000)
    author, outcomes = get_person_reference("alpha"), []
    post_filler("busy", "gamma", 40 << 20)
    time.sleep(4)
    for attempt in range(6):
        # The export stores all bundles again, and the restart empties the cache of verified ones.
        run_cli("audit", "export", "--realm", "project", "-o", f"{attempt}.audit", "-c", "beta")
        post_filler("busy", "gamma", 2 << 20)
        member.restart_server()
        time.sleep(2)
        # The search takes these first blocks from the cache, before the collection begins.
        for number in range(6):
            run_cli("events", "project", "--after", f"{number}.0", "--limit", 1, "-c", "beta")
        station.process.send_signal(signal.SIGSTOP)
        command = [BINARY, "events", "project", "--author", author, "--limit", 5, "-c", "beta", "--json"]
        search = start_process(command, f"search-{attempt}.log", stdout=subprocess.DEVNULL)
        filler = threading.Timer(0.3, post_filler, ["busy", "gamma", 24 << 20])
        if not IS_CONTROL:
            filler.start()
        end_time = time.monotonic() + 4.5 + attempt % 3
        while search.poll() is None and time.monotonic() < end_time:
            time.sleep(0.4)
            station.process.send_signal(signal.SIGCONT)
            time.sleep(0.002)
            station.process.send_signal(signal.SIGSTOP)
        station.process.send_signal(signal.SIGCONT)
        has_failed = search.wait(60)
        outcomes.append(json.loads(Path(f"search-{attempt}.log").read_text())["error"]["code"] if has_failed else "ok")
        if not IS_CONTROL:
            filler.join()
        if outcomes[-1] == "unknown_evidence":
            break
        time.sleep(3)
    return "unknown_evidence" not in outcomes, f"outcomes: {outcomes}"


run_case(run_scenario, EXPECTED)
