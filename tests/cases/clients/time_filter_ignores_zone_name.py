"""`--since` and `--until` accept a time with a zone name, discard the zone and read the time as UTC.

`2027-01-09T03:00:00[Asia/Tokyo]` (RFC 9557) then selects events from nine hours later, without an
error. `audit events` and the MCP tool `read` use the same parser. With --control the time has an offset.
"""

import json
from datetime import datetime, timedelta, timezone

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    realm = create_realm("project", "alpha")
    run_cli("post", realm, "hello")
    local_time = datetime.now(timezone(timedelta(hours=9))) - timedelta(hours=1)
    since = local_time.strftime("%Y-%m-%dT%H:%M:%S") + ("+09:00" if IS_CONTROL else "[Asia/Tokyo]")
    result = run_cli("--json", "events", realm, "--action", "message.post", "--since", since, check=False)
    if result.returncode:
        return result.returncode == 2, f"--since {since} exits {result.returncode}"
    event_count = len(json.loads(result.stdout)["events"])
    return event_count == 1, f"--since {since}, which is one hour ago, exits 0 and lists {event_count} posts"


run_case(run_scenario, "the post of a moment ago is listed, or the time is refused with status 2")
