"""TypeScript's `renewGrant` signs the scope of the agent's credential file without verifying the file.

The file's scope is edited from one circle to the whole realm, and nodes refuse the file. The control leaves it unedited.
"""

import base64
import json
from pathlib import Path

from harness import IS_CONTROL, Organization, build_typescript_command, create_realm, run_case, run_cli, run_program

EXPECTED = "the renewal refuses the file or keeps the issued scope, so the agent cannot read project/budget"
TYPESCRIPT_SOURCE = """
try {
  (await realmlog.connect("alpha").renewGrant(realmlog.Credential.load("worker.json"))).save("worker.json");
  console.log("succeeded");
} catch (error) {
  if (!(error instanceof realmlog.RealmlogError)) throw error;
  console.log(`failed with ${error.code}`);
}
process.exit(0);
"""


def edit_scope(path, circle_id, realm_id):
    """Replace the scope's entry (circle_id, include_descendants=false) by (realm_id, true)."""
    document = json.loads(path.read_text())
    bundle, entry = base64.b64decode(document["bundle"]), bytes.fromhex(circle_id) + b"\0"
    assert bundle.count(entry) == 1, f"the bundle has {bundle.count(entry)} entries for circle {circle_id}, expected 1"
    document["bundle"] = base64.b64encode(bundle.replace(entry, bytes.fromhex(realm_id) + b"\1")).decode()
    path.write_text(json.dumps(document))


def run_scenario():
    Organization("alpha")
    run_cli("context", "use", "alpha")
    realm = create_realm("project", "alpha")
    tasks = run_cli("circle", "create", "project/tasks").stdout.split()[2]
    run_cli("circle", "create", "project/budget")
    run_cli("post", "project/budget", "private figures")
    run_cli("grant", "issue", "worker", "--circle", "project/tasks", "--lifetime", "1h", "-o", "worker.json")
    if not IS_CONTROL:
        edit_scope(Path("worker.json"), tasks, realm)
    renewal = run_program(build_typescript_command(TYPESCRIPT_SOURCE))
    has_read = (
        "private figures" in run_cli("events", "project/budget", "--credential", "worker.json", check=False).stdout
    )
    return not has_read, f"renewGrant {renewal}; has_read_private_message={has_read}"


run_case(run_scenario, EXPECTED)
