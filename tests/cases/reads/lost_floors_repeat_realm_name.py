"""A node that has lost `mirror/` and its floors lets `realm create` repeat the name of a realm that it has served.

Promise: READ-1. Posts by that name then go to the new realm, and the name is ambiguous once the station returns. The
control damages nothing.
"""

import shutil

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli, run_json

EXPECTED = "`realm create` fails, and takes another name once the station is denied, as its error advises"


def run_scenario():
    (alpha,) = create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    station_id = run_json("realm", "show", create_shared_realm("project"), "-c", "alpha")["head"]["station"]
    for node in (alpha, beta):
        node.process.terminate()
        node.process.wait()
    if not IS_CONTROL:
        shutil.rmtree(beta.directory / "data/mirror")
        (beta.directory / "data/raft/served").write_bytes(b"damaged")
    beta.start_server()
    result = run_cli("realm", "create", "project", "-c", "beta", "--retry-timeout", "45s", check=False)
    beta.process.terminate()
    beta.process.wait()
    with open(beta.directory / "node.toml", "a") as configuration:
        configuration.write(f'\n[federation.mirror_policy]\ndenied_stations = ["{station_id}"]\n')
    beta.start_server()
    run_cli("realm", "create", "other", "-c", "beta", "--retry-timeout", "90s")
    is_refused = result.returncode != 0 and (IS_CONTROL or "denied_stations" in result.stderr)
    return is_refused, f"status {result.returncode}: {(result.stdout + result.stderr).strip()}"


run_case(run_scenario, EXPECTED)
