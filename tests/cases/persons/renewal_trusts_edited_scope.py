"""`grant renew` signs whatever scope the agent's credential file contains, without verifying it.

docs/cli.md promises "a new key with the same identity, scope and lifetime". The file belongs to the
agent. Here its grant is edited from one circle to the whole realm, which invalidates the issuer's
signature, and nodes refuse the file. The issuer's routine renewal turns it into a valid, wider grant.

With --control the file is not edited.
"""

import base64
import json
from pathlib import Path

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli


def edit_scope(path, circle_id, realm_id):
    """Replace the scope's entry (circle_id, include_descendants=false) by (realm_id, true)."""
    document = json.loads(path.read_text())
    bundle, entry = base64.b64decode(document["bundle"]), bytes.fromhex(circle_id) + b"\0"
    if bundle.count(entry) != 1:
        raise RuntimeError(f"the bundle has {bundle.count(entry)} entries for circle {circle_id}, expected 1")
    document["bundle"] = base64.b64encode(bundle.replace(entry, bytes.fromhex(realm_id) + b"\1")).decode()
    path.write_text(json.dumps(document))


def run_scenario():
    create_organization("alpha", worker_threads=None)
    realm = create_realm("project", "alpha")
    tasks = run_cli("circle", "create", "project/tasks").stdout.split()[2]
    run_cli("circle", "create", "project/budget")
    run_cli("post", "project/budget", "private figures")
    run_cli("grant", "issue", "worker", "--circle", "project/tasks", "--lifetime", "1h", "-o", "worker.json")

    def read_budget():
        return run_cli("events", "project/budget", "--credential", "worker.json", check=False)

    if not IS_CONTROL:
        edit_scope(Path("worker.json"), tasks, realm)
    status_before = read_budget().returncode
    renewal = run_cli("grant", "renew", "worker.json", check=False)
    result = read_budget()
    has_read = "private figures" in result.stdout
    return not has_read, (
        f"the agent's read of project/budget exits {status_before} before the renewal; grant renew exits "
        f"{renewal.returncode}; the read then exits {result.returncode}, has_read_private_message={has_read}"
    )


run_case(
    run_scenario, "grant renew refuses the file or keeps the issued scope, so the agent cannot read project/budget"
)
