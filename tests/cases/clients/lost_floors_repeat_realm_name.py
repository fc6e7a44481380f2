"""A node that has lost `mirror/` and its floors lets `realm create` repeat the name of a realm that it has served.

Promise: READ-1. Posts by that name then go to the new realm, and the name is ambiguous once the station returns. The
control damages nothing.
"""

from support import *

EXPECTED = "`realm create` fails"


def run_scenario():
    (alpha,) = create_organization("alpha")
    (beta,) = create_organization("beta")
    create_shared_realm("project")
    for node in (alpha, beta):
        node.process.terminate()
        node.process.wait()
    if not IS_CONTROL:
        shutil.rmtree(beta.directory / "data/mirror")
        (beta.directory / "data/raft/served").write_bytes(b"damaged")
    beta.start_server()
    result = run_cli("realm", "create", "project", "-c", "beta", "--retry-timeout", "45s", check=False)
    return result.returncode != 0, f"status {result.returncode}: {(result.stdout + result.stderr).strip()}"


run_case(run_scenario, EXPECTED)
