"""After `station recover --skip-unreachable --reopen-all`, `tail --all` fails while an unrelated organization is down.

READ-10: every realm is open and served, but no realm list has `has_all_known_realms` until each skipped organization
has reported. In the control that organization stops after the recovery.
"""

from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    start_process,
    wait_until,
)

EXPECTED = "`tail --all` prints a new post, since the node serves every realm that it knows"


def run_scenario():
    alpha, outsider = Organization("alpha"), Organization("outsider")
    realm = create_realm("project", "alpha")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        outsider.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 5, "--skip-unreachable", "--reopen-all")
    if IS_CONTROL:
        outsider.stop_servers()
    retry_cli("post", realm, "after the recovery", "-c", "alpha")

    tail = start_process([BINARY, "tail", "--all", "-c", "alpha"], "tail.log")

    def has_outcome():
        run_cli("post", realm, "a live post", "-c", "alpha")
        return tail.poll() is not None or "a live post" in Path("tail.log").read_text()

    wait_until(has_outcome, 70)
    output = Path("tail.log").read_text().strip()
    return "a live post" in output, f"exit status {tail.poll()} ({output[-300:]})"


run_case(run_scenario, EXPECTED)
