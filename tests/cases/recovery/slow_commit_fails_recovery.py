"""`station recover` must wait for a leader whose disk stalls for longer than the timeout of a sibling's request.

Promise: OPS-6. The command reaches the restored leader through its sibling. It skips a stopped member while one
`fdatasync` of the leader takes 12 s. In the control no disk stalls.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    attach_strace,
    build_cli_command,
    build_recover_arguments,
    create_realm,
    run_case,
    start_process,
    wait_until,
)


def run_scenario():
    alpha, beta = Organization("alpha", 2), Organization("beta")
    node = alpha.nodes[0]
    create_realm("project", "alpha", "beta")
    node.run_command("station", "backup", "alpha.backup")
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    arguments = build_recover_arguments(alpha.certify_key(), "--wait", 4, "--skip-unreachable")
    command = start_process(build_cli_command(*arguments, "--config", node.directory), "recover.log")

    def has_member_list():
        recovery = node.get_operator_json("/station/status")["recovery"]
        return recovery and not recovery["is_member_list_awaited"]

    wait_until(has_member_list, 90, "the member list")
    if not IS_CONTROL:
        attach_strace(node, "-efdatasync", "-einject=fdatasync:delay_enter=12s:when=1")
    return command.wait(120) == 0, Path("recover.log").read_text()


run_case(run_scenario, "recover exits with 0")
