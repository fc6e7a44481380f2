"""After a disk loss, a realm that the organization has left and that was then transferred stays stalled for ever.

The node's copy ends at the removal and names the former station, which no longer reports that realm. `doctor` fails,
and the node refuses the realm list, and so every realm name, for 30 s after each later start. The control has no transfer.
"""

import shutil
import time

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli

EXPECTED = (
    "with all organizations running, doctor exits with status 0 and the restarted node resolves a realm name at once"
)


def run_scenario():
    alpha, _, gamma = Organization("alpha", 3), Organization("beta"), Organization("gamma")
    create_realm("own", "alpha")
    realm = create_realm("project", "beta", "alpha", "gamma", is_accepted=False)
    run_cli("member", "remove", realm, alpha.person_reference, "-c", "beta")
    if not IS_CONTROL:
        gamma.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
        run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
    run_cli("post", realm, "later", "-c", "gamma")
    time.sleep(2)
    node = alpha.nodes[2]
    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.start_server()
    node.wait_until_ready()
    time.sleep(40)
    doctor = node.run_command("doctor", check=False)
    failures = [line for line in doctor.stdout.splitlines() if line.startswith("failure")]
    node.stop_server()
    node.start_server()
    node.wait_until_ready()
    start_time = time.monotonic()
    retry_cli("events", "own", "-c", "alpha", "--endpoint", node.url, "--retry-timeout", "1s", timeout_seconds=45)
    delay_seconds = time.monotonic() - start_time
    actual = f"doctor exited with status {doctor.returncode} {failures}; after a restart `events own` failed for {delay_seconds:.0f} s"
    return doctor.returncode == 0 and delay_seconds < 15, actual


run_case(run_scenario, EXPECTED)
