"""A change of leader during the import of a returning realm makes the station declare a lost history (READ-11).

Alpha transfers a realm of 40 MiB to beta, and gets it back. Alpha's leader is killed and restarted during the
import. No disk is lost, yet the realm gets a generation, and the commit number of a receipt fails as `min_commit`
with `invalid_cursor`. It depends on a race, so the case has up to 6 round trips. The first one also deletes every node's
mirror, so that the next leader is likely to lack the transfer. `transfer/interrupted_return_counts_as_lost` has no race.
The control restarts the leader after the import.
With `--stopped-member`, a third member organization is down, and the realm takes no commits instead.
"""

import json
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, SigningOrganization, find_leader, is_commit_before_copy, run_case, wait_until


def transfer_realm(realm, target, owner, may_fail=False):
    path = f"acceptance-{time.monotonic_ns()}.json"
    arguments = ("station", "accept-transfer", realm.id, "--output", path)
    wait_until(
        lambda: find_leader(target.nodes).run_command(*arguments, check=False).returncode == 0,
        30,
        "an acceptance",
        interval_seconds=0.1,
    )
    if not may_fail:
        owner.run_command("realm", "transfer", path)
        return
    target_id = json.loads(Path(path).read_text())["transfer"]["station"]
    # A transfer fails if the next station is silent for 10 s during the copy.
    is_transferred = lambda: (
        owner.run_command("realm", "transfer", path, check=False).returncode == 0
        or owner.fetch_json(f"/v1/realms/{realm.id}/head")[1].get("station") == target_id
    )
    wait_until(is_transferred, 120, "the transfer")


def count_governed_events(node):
    token = (node.directory / "identity/operator.token").read_text().strip()
    usage = json.loads(node.send_request("GET", "/operator/disk", headers={"authorization": f"Bearer {token}"})[1])
    return sum(realm["event_count"] for realm in usage["realms"] if realm["is_governed"])


def restart_without_mirrors(station, stopped_peer):
    """`stopped_peer` starts last, so that no mirror is filled before the station has a leader."""
    for node in [*station.nodes, stopped_peer]:
        node.process.kill()
    for node in [*station.nodes, stopped_peer]:
        node.process.wait()
    for node in station.nodes:
        shutil.rmtree(node.directory / "data/mirror")
        node.start_server()
    find_leader(station.nodes).wait_until_ready(60)
    stopped_peer.start_server()
    stopped_peer.wait_until_ready(60)


def return_realm(realm, station, owner, stopped_peer):
    leader = find_leader(station.nodes)
    wait_until(lambda: count_governed_events(leader) == 0, 60, "the release of the realm", interval_seconds=0.1)
    for node in station.nodes:
        owner.wait_for_commit(realm, node)
    min_event_count = realm.basis["commit_number"] + 2 if IS_CONTROL else 1
    with ThreadPoolExecutor() as executor:
        transfer = executor.submit(transfer_realm, realm, station, owner, not (IS_CONTROL or is_commit_before_copy()))
        deadline = time.monotonic() + 60
        while count_governed_events(leader) < min_event_count:
            if time.monotonic() > deadline:
                raise TimeoutError("timed out after 60 s waiting for the import")
        leader.process.kill()
        leader.process.wait()
        if stopped_peer:
            restart_without_mirrors(station, stopped_peer)
        else:
            leader.start_server()
        leader.wait_until_ready(60)
        transfer.result()


def run_scenario():
    alpha, beta = SigningOrganization("alpha", 3), SigningOrganization("beta")
    alice, bob = alpha.enrol_person("alice"), beta.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    if "--stopped-member" in sys.argv:
        gamma = SigningOrganization("gamma")
        alice.add_member(realm, realm.id, gamma.enrol_person("carol"))
        gamma.nodes[0].stop_server()
    for round_index, post_count in enumerate((80, 4, 4, 4, 4, 4)):
        for _ in range(post_count):
            alice.commit_batch([alice.sign_post(realm, realm.id, b"x" * (512 << 10))])
        transfer_realm(realm, beta, alice)
        bob.commit_batch([bob.sign_post(realm, realm.id, b"at beta")])
        return_realm(realm, alpha, alice, stopped_peer=beta.nodes[0] if round_index == 0 else None)
        try:
            (receipt,) = alice.commit_batch([alice.sign_post(realm, realm.id, b"at alpha")], timeout_seconds=60)
        except RuntimeError as error:
            return False, f"after 60 s: {error}; {find_leader(alpha.nodes).log_path.read_text().splitlines()[-1]}"
        path = f"/v1/realms/{realm.id}/head"
        status, response = alice.fetch_json(path, min_commit=receipt["commit"])
        if status == 400:
            return False, f"generation {alice.fetch_json(path)[1].get('generation')}; {response['detail']}"
    return True, "every receipt's commit number was valid"


run_case(run_scenario, "the realm takes commits, and each receipt's commit number is a valid min_commit")
