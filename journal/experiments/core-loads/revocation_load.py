"""Long revocation logs under kills, wipes, a rolling upgrade, dropped history and a recovery."""

import os
import random
import shutil
import time

from harness import BINARY, BINARY_6391EE76, SigningOrganization, create_archive_table, log_progress, run_case, wait_until
from harness.scenarios.partner_revocations import revoke_new_agents
from harness.wire import protocol
from harness.wire.protocol import Domain

SEED = int(os.getenv("SEED", 1))


def run_scenario():
    random.seed(SEED)
    old = BINARY_6391EE76 if SEED % 2 else None
    tables = lambda name: "[storage]\ncheckpoint_interval_seconds = 3\n" + ('disk_budget = "256 MiB"\nmin_local_history = "2s"\n' + create_archive_table(f"archive-{name}") if SEED % 4 >= 2 else "")
    organizations = alpha, beta, gamma = [SigningOrganization(name, count, tables(name), binary=old) for name, count in (("alpha", 3), ("beta", 3), ("gamma", 1))]
    persons = alice, bob, carol = [it.enrol_person("person") for it in organizations]
    realms = [alice.create_realm(), carol.create_realm()]
    for owner, realm in zip((alice, carol), realms):
        for person in persons:
            if person is not owner:
                owner.add_member(realm, realm.id, person)
    victims = bob.issue_agents(14)
    beta.nodes[0].run_command("station", "backup", "beta.backup")
    nodes = [node for it in organizations for node in it.nodes]
    pending, revoked, problems = random.sample(nodes, len(nodes)) if old else [], [], []

    def check_all():
        for realm in realms:
            start = time.time()
            bob.commit_batch([bob.sign_post(realm, realm.id, os.urandom(300_000))], timeout_seconds=60)
            for person in persons:
                for node in person.organization.nodes:
                    person.wait_for_commit(realm, node, 40)
            for agent in revoked:
                (result,) = agent.submit_batch([agent.sign_post(realm, realm.id, b"revoked")], random.choice(beta.nodes))
                if result["status"] == "committed":
                    problems.append("a revoked agent has posted")
            log_progress(f"checked in {time.time() - start:.1f} s")

    def inject_fault():
        node = pending.pop() if pending and random.random() < 0.7 else random.choice(nodes)
        kind = random.choice(["kill", "stop", "wipe", "mirror"])
        node.stop_server() if kind == "stop" else node.kill_server()
        if kind == "wipe" and node not in gamma.nodes:
            shutil.rmtree(node.data_directory)
        if kind == "mirror":
            shutil.rmtree(node.data_directory / "mirror")
        if node not in pending:
            node.binary = BINARY
        log_progress(f"{kind} {node.name} {node.binary}")
        node.start_server()
        return node

    for victim in victims:
        count = random.choice([1, 100, 600, 600, 2000, 9000 if len(revoked) in (3, 11) else 130]) if len(revoked) not in (2, 12) else 9000
        stopped = random.choice([None, alpha, gamma])
        if stopped:
            stopped.stop_servers()
        for start in range(0, count, 250):
            revoke_new_agents(bob, min(250, count - start))
        log_progress(f"{count} revocations while {stopped and stopped.name} is down")
        if stopped:
            stopped.start_servers()
        time.sleep(random.choice([0, 0.1, 0.3, 1]))
        inject_fault()
        for node in nodes:
            node.wait_until_ready(60)
        for realm in realms:
            victim.commit_batch([victim.sign_post(realm, realm.id, b"live")], timeout_seconds=60)
        bob.run_command("grant", "revoke", victim.grant_id, "--single-grant", "--wait")
        revoked.append(victim)
        check_all()
    for node in pending:
        node.binary = BINARY
        node.restart_server()
    beta.restore_backup("beta.backup")
    beta.recover_station()
    for node in nodes:
        node.wait_until_ready(60)
    check_all()
    for person, realm in zip((alice, carol), realms):
        person.run_command("audit", "export", "--realm", realm.id, "--output", f"{realm.id}.audit")
        from harness import run_cli
        run_cli("audit", "verify", f"{realm.id}.audit", "--realm", realm.id)
    return not problems, problems


run_case(run_scenario, "no problem")
