"""A node that has lost `mirror/` and its floors answers `not_found` for the name of a realm that it has served.

Promise: READ-1. The realm's station is down. The control damages nothing.
"""

import json
import shutil

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli
from harness.scenarios.circle_lookups import list_lookup_codes

EXPECTED = "each lookup succeeds or fails with replica_behind, and a realm of the node's own station can be used"


def run_scenario():
    (alpha,) = create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project")
    run_cli("realm", "create", "other", "-c", "beta")
    for node in (alpha, beta):
        node.process.terminate()
        node.process.wait()
    if not IS_CONTROL:
        shutil.rmtree(beta.directory / "data/mirror")
        (beta.directory / "data/raft/served").write_bytes(b"damaged")
    beta.start_server()
    run_cli("post", "other", "text", "-c", "beta", "--retry-timeout", "90s")
    codes = list_lookup_codes(beta, "project")
    for reference in ("project", realm_id):
        result = run_cli("--json", "events", reference, "-c", "beta", "--retry-timeout", "1s", check=False)
        codes.append(json.loads(result.stderr)["error"]["code"] if result.returncode else "success")
    return set(codes) <= {"success", "replica_behind"}, codes


run_case(run_scenario, EXPECTED)
