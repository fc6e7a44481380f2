"""`station recover` never ends if it pulls a realm's commits from a member outside their circle.

Alpha governs a realm whose circle includes beta and not gamma. After the backup the circle gets 12 posts of 1 MiB,
which beta holds, and another realm of alpha and gamma gets 150. Alpha loses its disk and recovers by the documented
steps. It fetches the circle's bodies from beta while it still pulls the other realm from gamma.
In the control gamma is in the circle too.
"""

import os
import shutil

from harness import IS_CONTROL, SigningOrganization, run_case, run_cli, run_recovery, wait_until

POST_COUNT = 12
OTHER_POST_COUNT = 150
RECOVERY_TIMEOUT_SECONDS = 45


def run_scenario():
    alpha, beta, gamma = (SigningOrganization(name) for name in ("alpha", "beta", "gamma"))
    alice, bob, carol = alpha.enrol_person("alice"), beta.enrol_person("bob"), gamma.enrol_person("carol")
    realm, other_realm = alice.create_realm(), alice.create_realm("other")
    circle = alice.create_circle(realm, "documents")
    for member, target in [(bob, realm.id), (carol, realm.id), (bob, circle)] + [(carol, circle)] * IS_CONTROL:
        alice.add_member(realm, target, member)
    alice.add_member(other_realm, other_realm.id, carol)
    node = alpha.nodes[0]
    node.run_command("station", "backup", "station.backup")
    for _ in range(POST_COUNT):
        alice.commit_batch([alice.sign_post(realm, circle, os.urandom(1 << 20))])
    for _ in range(OTHER_POST_COUNT):
        alice.commit_batch([alice.sign_post(other_realm, other_realm.id, os.urandom(1 << 20))])
    for member in (bob, carol):
        member.list_events(realm)
    carol.wait_for_commit(other_realm)

    node.stop_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    wait_until(
        lambda: node.run_command("station", "request-key", "--output", "request.json", check=False).returncode == 0,
        30,
        "station request-key",
        interval_seconds=0.1,
    )
    run_cli("station", "certify", "request.json", "--root-key", "alpha-keys/root.key", "--output", "key.json")
    recovery = run_recovery(node, "key.json", "--wait", RECOVERY_TIMEOUT_SECONDS, check=False)
    statuses = [recovery.returncode]
    if recovery.returncode:
        statuses.append(run_recovery(node, "key.json", "--wait", 15, "--skip-unreachable", check=False).returncode)
    results = [
        alice.submit_batch([alice.sign_post(target, target.id, b"after the recovery")])[0]
        for target in (realm, other_realm)
    ]
    errors = [
        line.split(" ", 1)[1].strip() for line in node.log_path.read_text().splitlines() if "the proposal has" in line
    ]
    return recovery.returncode == 0 and all(result["status"] == "committed" for result in results), (
        f"`station recover`, repeated with --skip-unreachable if it fails, exits with {statuses}; posts to that realm and to "
        f"another are {[(result['status'], result['code']) for result in results]}; the log says {errors[-1:]}"
    )


run_case(run_scenario, "the recovery ends, and both realms take commits")
