"""After `replace-key`, a person whom nobody has offboarded can sign in again.

Promise: ACC-16, ACC-2. The server has no SCIM. The person's first sign-in follows `--stolen-since`. In the control it
precedes that time.
"""

import datetime
import time

from harness import IS_CONTROL, Organization, run_case
from harness.scenarios.reports_support import AccessServer, Provider, build_claims


def run_scenario():
    provider = Provider()
    provider.claims = build_claims("dana")
    server = AccessServer(Organization("alpha"), provider.build_table())
    server.start_server()
    if IS_CONTROL:
        assert server.log_in()[0]
    time.sleep(1)
    stolen_since = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(1)
    assert server.log_in()[0]
    server.stop_server()
    server.run_command("replace-key", "--stolen-since", stolen_since)
    server.start_server()
    person, refusal = server.log_in()
    return person is not None, f"the sign-in gave {person or refusal}"


run_case(run_scenario, "the person signs in")
