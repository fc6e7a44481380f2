"""An agent regains a lifetime that its issuer has shortened, by putting its earlier, revoked credential file back.

Promise: AUTH-5 (a renewal keeps the lifetime); api.md, "The agent can edit its file", which can only shorten the
lifetime. The control leaves the current file in place.
"""

import json
import time
from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

EXPECTED = "the renewal is refused, or its grant lasts at most 1 hour"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    grant_id = run_json("grant", "issue", "worker", "-o", "worker.json", "--lifetime", "365d")["grant_id"]
    earlier_content = Path("worker.json").read_text()
    run_cli("grant", "renew", "worker.json", "--lifetime", "1h")
    run_cli("grant", "revoke", grant_id, "--single-grant")
    if not IS_CONTROL:
        Path("worker.json").write_text(earlier_content)
    result = run_cli("--json", "grant", "renew", "worker.json", check=False)
    if result.returncode:
        return result.returncode in (2, 3), result.stderr
    hour_count = (json.loads(result.stdout)["expires_at"] / 1000 - time.time()) / 3600
    return hour_count <= 1, f"the new grant lasts {hour_count:.0f} hours"


run_case(run_scenario, EXPECTED)
