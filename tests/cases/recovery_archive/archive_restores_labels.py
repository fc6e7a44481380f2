"""A recovery must restore the labels, display names and acceptances that were archived after the backup.

`--control` takes the backup after the changes.
"""

from harness import IS_CONTROL, retry_cli, run_case, run_cli, run_json
from harness.scenarios.restored_state import recover_after_changes


def run_scenario():
    shared_realm, successor = recover_after_changes(has_archive=True, is_backup_late=IS_CONTROL)
    if run_json("realm", "show", shared_realm, "-c", "beta")["is_pending"]:
        return False, "the accepted realm is pending"
    restored = run_json("person", "restored", "--confirm", "-c", "beta")
    run_cli("invite", "bob@alpha", "project", "-c", "beta")
    retry_cli("events", run_json("realm", "show", "project", "-c", "beta")["id"], "-c", "successor")
    labels = {view["person_name"]: view["person"] for view in restored["labels"]}
    names = [name["text"] for name in restored["display_names"]]
    is_current = set(labels) == {"bob", "former-bob"} and successor.startswith(labels["bob"])
    return is_current and names == ["Current Name"], f"labels {labels}, display names {names}"


run_case(run_scenario, "the realm is accepted, and the latest labels and display name return")
