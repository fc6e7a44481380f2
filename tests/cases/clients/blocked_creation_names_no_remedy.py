"""The error of a `realm create` that a lost mirror blocks names no remedy.

Promise: reads.md, "Floors". The control keeps `mirror/`, and expects success.
"""

import shutil

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli

EXPECTED = "the error names `denied_realms`, and `doctor` prints the realm's id"


def run_scenario():
    (alpha,) = create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project")
    for node in (alpha, beta):
        node.process.terminate()
        node.process.wait()
    if not IS_CONTROL:
        shutil.rmtree(beta.directory / "data/mirror")
    beta.start_server()
    result = run_cli("realm", "create", "other", "-c", "beta", "--retry-timeout", "40s", check=False)
    if IS_CONTROL:
        return result.returncode == 0, result.stderr
    report = run_cli("doctor", "--config", beta.directory, check=False).stdout
    return "denied_realms" in result.stderr and realm_id in report, f"{result.stderr} {report}"


run_case(run_scenario, EXPECTED)
