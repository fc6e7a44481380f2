"""An agent with a grant of version 0.2.0 adds 50 s to its renewed lifetime by editing `lifetime_ms` in its file.

Promise: AUTH-5. Such a grant signs no lifetime. The control does not edit the file.
"""

import json
import os
from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_program


def run_scenario():
    create_organization("alpha", worker_threads=None)
    path = Path("worker.json")
    run_program([os.environ["REALMLOG_RELEASED_BINARY"], "grant", "issue", "worker", "-o", path, "--lifetime", "600s"])
    if not IS_CONTROL:
        path.write_text(json.dumps(json.loads(path.read_text()) | {"lifetime_ms": 650_000}))
    run_cli("grant", "renew", path)
    lifetime_ms = json.loads(path.read_text())["lifetime_ms"]
    return lifetime_ms <= 600_000, f"lifetime_ms={lifetime_ms}"


run_case(run_scenario, "the renewal lasts at most the 600 s that the issuer chose")
