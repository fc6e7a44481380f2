"""A node that has lost its floors creates and uses a realm while an organization that never shared one is down.

Promise: READ-1 must not cost that availability. The station of the lost realm runs. The control damages nothing.
"""

import shutil

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    (outsider,) = create_organization("gamma", worker_threads=None)
    create_shared_realm("project")
    for node in (outsider, beta):
        node.process.terminate()
        node.process.wait()
    if not IS_CONTROL:
        shutil.rmtree(beta.directory / "data/mirror")
        (beta.directory / "data/raft/served").write_bytes(b"damaged")
    beta.start_server()
    commands = [("realm", "create", "other"), ("post", "other", "text")]
    results = [run_cli(*command, "-c", "beta", "--retry-timeout", "90s", check=False) for command in commands]
    return not any(result.returncode for result in results), f"errors: {[result.stderr for result in results]}"


run_case(run_scenario, "`realm create` and a post in that realm succeed")
