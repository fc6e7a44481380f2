"""A recovery without an archive must put no label, display name or lost acceptance into effect unconfirmed.

`--control` takes the backup after the changes, so the acceptance is not lost.
"""

import subprocess
import time

from harness import BINARY, IS_CONTROL, get_person_reference, run_case, run_cli, run_json, start_process, wait_until
from harness.scenarios.restored_state import recover_after_changes


def run_scenario():
    shared_realm, successor = recover_after_changes(has_archive=False, is_backup_late=IS_CONTROL)

    def follow_all_realms():
        command = [BINARY, "tail", "--all", "-c", "beta"]
        process = start_process(command, f"tail-{time.monotonic_ns()}.log", stdout=subprocess.DEVNULL)
        wait_until(lambda: process.poll() is not None, 4)
        return "running" if process.poll() is None else "refused"

    def read_display_name():
        return run_json("events", "project", "-c", "beta")["events"][0]["author"].get("display_name")

    def invite_bob():
        return run_cli("invite", "bob@alpha", "project", "-c", "beta", check=False).returncode

    actual = {"invitation": invite_bob(), "name": read_display_name(), "tail": follow_all_realms()}
    expected = {"invitation": 4, "name": None, "tail": "running" if IS_CONTROL else "refused"}
    if actual != expected:
        return False, f"{actual}, not {expected}"

    restored = run_json("person", "restored", "-c", "beta")
    assert [view["id"] for view in restored["pending_realms"]] == ([] if IS_CONTROL else [shared_realm]), restored
    run_cli("person", "label", successor, "bob", "-c", "beta")
    labelled = [view["person"] for view in run_json("person", "labels", "-c", "beta")["persons"]]
    run_cli("person", "label", get_person_reference("alpha"), "--remove", "-c", "beta")
    run_cli("person", "restored", "--confirm", "-c", "beta")
    actual = [labelled, invite_bob(), read_display_name(), follow_all_realms()]
    expected = [[successor.split("@")[0]], 0, "Current Name" if IS_CONTROL else "Withdrawn Name", "running"]
    return actual == expected, f"after the confirmation: {actual}"


run_case(run_scenario, "each is refused after the recovery, and works once it is set again or confirmed")
