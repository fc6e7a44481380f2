"""`doctor` must name a manifest of version 0.2.0 that was lost before the upgrade, while a backup can still save its evidence.

The upgraded station also awaits `archive take-over`, and that failure must not hide the other. With --control all
manifests are intact, and it names none.
"""

from pathlib import Path

from harness import IS_CONTROL, get_doctor_line, open_fixture, run_case, wait_until


def run_scenario():
    fixture = open_fixture("archived_new_signer_0_2_0")
    path = Path(fixture.manifests[0])
    if not IS_CONTROL:
        path.unlink()
    fixture.alpha.start_servers()
    (node,) = fixture.alpha.nodes
    wait_until(lambda: "archive take-over" in (get_doctor_line(node, "archive") or ""), 30, "the first failed round")
    is_reported = bool(wait_until(lambda: path.name in (get_doctor_line(node, "archive") or ""), 15))
    return is_reported != IS_CONTROL, get_doctor_line(node, "archive")


run_case(run_scenario, "doctor names the missing manifest")
