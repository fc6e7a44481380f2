"""After a recovery, a station of one node reports its healthy realm as stalled and blames itself.

The recovery's copy in the mirror lacks the bodies of a circle that no peer is in, although the governed ledger has
them. It asks the station for them, and the node has no session with itself.
The report lasts until the realm's next commit, and for ever in a closed realm. The control has no private circle.
"""

import time

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, wait_for_head

EXPECTED = "30 s after the recovery, doctor names no stalled realm"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    node = alpha.nodes[0]
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    if not IS_CONTROL:
        run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    node.run_command("station", "backup", "station.backup")
    run_cli("post", realm, "after the backup", "-c", "alpha")
    run_cli("realm", "close", realm, "-c", "alpha")
    wait_for_head(realm, node, *beta.nodes)
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    time.sleep(30)
    alpha_id = node.get_operator_json("/status")["organization"]
    doctor_lines = (
        node.run_command("doctor", check=False).stdout.replace(alpha_id, "ALPHA").replace(realm, "REALM").splitlines()
    )
    stalls = [line for line in doctor_lines if " is stalled" in line]
    return not stalls, f"alpha's doctor prints {stalls}"


run_case(run_scenario, EXPECTED)
