"""`node join` must write the period that the inviting node's `doctor` reports, also right after a change.

Promise: RET-1. A replacement of node 0 with an outdated default lengthens the period or turns retention off. strace
delays the inviting node's sync of its previous decision, which keeps its ledgers on that one. The control delays nothing.
"""

import tomllib

from harness import (
    IS_CONTROL,
    Node,
    attach_strace,
    create_organization,
    get_doctor_line,
    run_cli,
    run_comparison_case,
    wait_until,
)


def run_scenario():
    first, inviter = create_organization("alpha", 2)
    decision_path = (inviter.directory / "identity/retention.bin").absolute()

    def set_period(period):
        first.restart_server(f'[storage]\nmessage_retention = "{period}"\n')
        is_reported = lambda: f"after {period}" in (get_doctor_line(inviter, "retention") or "")
        wait_until(is_reported, 30, f"a period of {period}")

    if not IS_CONTROL:
        attach_strace(inviter, "-P", decision_path, "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=300s")
    set_period("2h")
    wait_until(decision_path.exists, 30, "the saved decision")
    set_period("1h")
    token, joiner = inviter.retry_command("node", "invite").stdout.split()[0], Node("joiner")
    run_cli("node", "join", "--token", token, *joiner.list_setup_options())
    return "1h", tomllib.loads((joiner.directory / "node.toml").read_text()).get("default_message_retention")


run_comparison_case(run_scenario)
