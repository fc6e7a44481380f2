"""A `realm.create` on its way to a station that shares no realm commits after the offboarding has reported no realm.

Promise: AUTH-15. The connection stalls, and the sender's node restarts, so it forgets that it has sent that station an
event. The control lets the event arrive before the restart.
"""

import contextlib
import json
import subprocess
import time

from harness import (
    BINARY,
    IS_CONTROL,
    FaultProxy,
    create_organization,
    peer_stream_gates,
    run_case,
    run_cli,
    run_json,
    start_peer_proxy,
    start_process,
)


def run_scenario():
    administrator = ["-c", "alpha", "--credential", "alpha-admin.json"]
    (node,) = create_organization("alpha", prepare_node=start_peer_proxy, worker_threads=None)
    (station,) = create_organization("beta", prepare_node=start_peer_proxy, worker_threads=None)
    run_cli("grant", "issue", "leaver", "-o", "leaver.json", *administrator)
    headers = {"authorization": f"Bearer {(station.directory / 'identity/operator.token').read_text().strip()}"}

    def count_realms():
        return len(json.loads(FaultProxy(station).forward_request("GET", "/operator/heads", None, headers)[1]))

    def restart_node():
        node.process.kill()
        node.process.wait()
        node.start_server()
        node.wait_until_ready(60)

    # A refused creation opens the organizations' session without a shared realm.
    path = node.directory / "node.toml"
    path.write_text(f"max_hosted_realms_per_organization = 0\n{path.read_text()}")
    restart_node()
    refusal = run_cli("realm", "create", "refused", "--station", "alpha", "-c", "beta", check=False)
    assert "forbidden" in refusal.stderr, refusal

    gates = [] if IS_CONTROL else list(peer_stream_gates)
    for gate in gates:
        gate.clear()
    command = [BINARY, "realm", "create", "late", "--station", "beta", "-c", "alpha", "--credential", "leaver.json"]
    creation = start_process(command, "creation.log")
    with contextlib.suppress(subprocess.TimeoutExpired):
        creation.wait(30 if IS_CONTROL else 0.5)
    creation.kill()
    restart_node()
    report = run_json("person", "offboard", "leaver", *administrator)
    for gate in gates:
        gate.set()
    time.sleep(3)
    is_created, has_left = count_realms() > len(report["realms"]), report["has_left_all_realms"]
    return not (is_created and has_left), f"an unlisted realm exists: {is_created}; has_left_all_realms: {has_left}"


run_case(run_scenario, "an offboarding that reports has_left_all_realms leaves the person in no realm")
