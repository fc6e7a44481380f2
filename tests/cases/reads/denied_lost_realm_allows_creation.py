"""A lost realm whose station is gone stops blocking `realm create` once it is in `denied_realms`.

Promise: reads.md, "Floors". The control keeps `mirror/`.
"""

import shutil

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli

EXPECTED = "`realm create` succeeds"


def run_scenario():
    (alpha,) = create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project")
    for node in (alpha, beta):
        node.process.terminate()
        node.process.wait()
    if not IS_CONTROL:
        shutil.rmtree(beta.directory / "data/mirror")
    with open(beta.directory / "node.toml", "a") as configuration:
        configuration.write(f'\n[federation.mirror_policy]\ndenied_realms = ["{realm_id}"]\n')
    beta.start_server()
    result = run_cli("realm", "create", "other", "-c", "beta", "--retry-timeout", "90s", check=False)
    return result.returncode == 0, f"status {result.returncode} {result.stderr}"


run_case(run_scenario, EXPECTED)
