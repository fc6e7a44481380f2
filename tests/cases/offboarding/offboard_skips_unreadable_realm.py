"""`person offboard` reports `has_left_all_realms` although it has skipped a realm, and cannot be repeated.

The realm list omits a realm that the node cannot serve yet. The trigger is a replaced disk on one of three nodes while
the realm's station is down. The control keeps the disk.
"""

import shutil
import time

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, summarize_result

EXPECTED = "the command lists the realm as remaining, and a repetition removes the person once the station is back"


def run_scenario():
    alpha, beta = Organization("alpha", 3), Organization("beta")
    person_reference = alpha.add_person("leaver")
    person_id = person_reference.split("@")[0]
    realm = create_realm("project", "beta", "leaver", is_accepted=False)
    time.sleep(1)
    beta.stop_servers()
    node = alpha.nodes[0]
    node.stop_server()
    if not IS_CONTROL:
        shutil.rmtree(node.directory / "data")
    node.start_server()
    node.wait_until_ready()
    time.sleep(32)
    report = run_json(
        "person", "offboard", "leaver", "-c", "alpha-admin", "--endpoint", node.url, "--retry-timeout", "5s"
    )
    beta.start_servers()
    beta.nodes[0].wait_until_ready()
    time.sleep(5)
    repetition = run_cli("person", "offboard", person_id, "-c", "alpha-admin", check=False)
    is_member = person_id in run_cli("member", "list", realm, "-c", "beta").stdout
    return not is_member, (
        f"has_left_all_realms is {report['has_left_all_realms']} with {len(report['realms'])} realms listed; "
        f"the repetition exited with {summarize_result(repetition)}; still a member: {is_member}"
    )


run_case(run_scenario, EXPECTED)
