"""Fills a station with 10 million records, and then uses every idle realm under a memory cap.

Its member has that cap from the start. Copy this file into tests/cases/overload/ and run it as a case.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import SigningOrganization, run_case, wait_until
from harness.scenarios.stress_support import BulkWriter, measure_slowest_commit, put_records

RECORD_COUNTS = [400_000] * 7 + [3_000_000, 4_190_000]
CAP = ["prlimit", f"--data={1 << 30}"]


def restart_node(node, prefix):
    node.stop_server()
    start_time = time.monotonic()
    node.start_server(prefix=prefix)
    wait_until(node.is_ready, 120, "the node is ready")
    print(f"{node.name} has started in {time.monotonic() - start_time:.1f} s with {prefix}", flush=True)


def run_scenario():
    station, member = SigningOrganization("alpha"), SigningOrganization("beta")
    node, member_node = station.nodes[0], member.nodes[0]
    alice, bob = station.enrol_person("alice"), member.enrol_person("bob")
    restart_node(member_node, CAP)
    small_realm, own_realm, realms, peaks = alice.create_realm("chat"), bob.create_realm("own"), [], []

    def run_step(name, node, probe, step):
        start_time, max_seconds = time.monotonic(), 0
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(step)
            while not future.done() and node.process.poll() is None:
                max_seconds = max(max_seconds, measure_slowest_commit(probe, 0.2))
            result = future.exception() or future.result()
        peaks.append(node.get_resident_mib("VmHWM"))
        seconds = time.monotonic() - start_time
        print(f"{name}: {seconds:.1f} s, other realm {max_seconds:.2f} s, peak {peaks[-1]} MiB, {result}", flush=True)

    for index, count in enumerate(RECORD_COUNTS):
        realms.append(realm := alice.create_realm(f"invoices-{index}"))
        alice.add_member(realm, realm.id, bob)
        put_records(alice, realm, [node], range(count), lambda index: f"invoice/{index}")
        print(count, "written; peaks", [it.get_resident_mib("VmHWM") for it in (node, member_node)], flush=True)

    def read_record(person, realm):
        path = f"/v1/realms/{realm.id}/circles/{realm.id}/record"
        status, body = person.fetch_json(path, key="invoice/7", timeout=120)
        return status if status == 200 else (status, body.get("detail"))

    probe = BulkWriter(bob, own_realm, [member_node])
    run_step("member reads", member_node, probe, lambda: [read_record(bob, realm) for realm in realms])
    for round_index, prefix in enumerate([CAP, []]):
        name = f"leaver{round_index}"
        alice.add_member(small_realm, small_realm.id, station.enrol_person(name))
        restart_node(node, prefix)
        steps = {
            "realm list": lambda: alice.fetch_json("/v1/realms")[0],
            "offboarding": lambda name=name: station.administrator.run_command("person", "offboard", name).returncode,
            "reads": lambda: [read_record(alice, realm) for realm in realms],
            "parallel reads": lambda: list(ThreadPoolExecutor(9).map(lambda it: read_record(alice, it), realms)),
            "posts": lambda: [
                alice.commit_batch([alice.sign_post(it, it.id, b"x")], timeout_seconds=120)[0]["status"]
                for it in realms
            ],
        }
        for step_name, step in steps.items():
            run_step(step_name, node, BulkWriter(alice, small_realm, [node]), step)
    return max(peaks) <= 1024 and member_node.process.poll() is None, f"the highest peak is {max(peaks)} MiB"


run_case(run_scenario, "no node ends, or exceeds 1024 MiB")
