"""`audit events` prints no event of an export that lacks its last byte.

Promise: audit.md, "the command fails after those lines". The control keeps the file whole.
"""

import os

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

EXPECTED = "the post is printed, and the command fails for the truncated file"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    realm_id = run_json("realm", "create", "project")["realm"]
    run_cli("post", "project", "approved")
    run_cli("audit", "export", "--realm", "project", "--bodies", "-o", "project.audit")
    if not IS_CONTROL:
        os.truncate("project.audit", os.path.getsize("project.audit") - 1)
    result = run_cli("audit", "events", "project.audit", "--realm", realm_id, check=False)
    is_correct = "approved" in result.stdout and (result.returncode == 0) == IS_CONTROL
    return is_correct, f"status {result.returncode} after {len(result.stdout.splitlines())} lines"


run_case(run_scenario, EXPECTED)
