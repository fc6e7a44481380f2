"""After `recover --skip-unreachable`, a former station without a member never deletes a realm that it transfers.

gamma is down and shares no realm. alpha recovers without it, and only then creates a realm, transfers it to beta and is
removed. The body is then redacted at beta. The control keeps gamma running, so that the recovery ends.
"""

import contextlib

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    transfer_during_recoveries,
    wait_until,
)

EXPECTED = "alpha's ledgers hold no body of the realm 30 s after the new station's first commit"
MARKER = b"TRANSFERRED-BODY-MARKER"


def list_files_with_marker(node):
    paths = [path for name in ["governed", "mirror"] for path in (node.directory / "data" / name).rglob("*")]
    return [str(path) for path in paths if has_marker(path)]


def has_marker(path):
    with contextlib.suppress(OSError):
        return MARKER in path.read_bytes()


def run_scenario():
    transfer_during_recoveries()
    alpha, beta, gamma = [Organization(name) for name in ["alpha", "beta", "gamma"]]
    alpha.nodes[0].run_command("consortium", "update", "consortium.json")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        gamma.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--skip-unreachable", "--reopen-all", "--wait", 4)

    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("member", "set-role", realm, beta.person_reference, "owner", "-c", "alpha")
    event_id = run_json("post", realm, MARKER.decode(), "-c", "alpha")["event_id"]
    run_cli("member", "leave", realm, "-c", "alpha")
    run_cli("post", realm, "after the departure", "-c", "beta")
    alpha.nodes[0].run_command("station", "backup", "checkpoint.backup")
    assert list_files_with_marker(alpha.nodes[0])
    beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    run_cli("message", "redact", realm, event_id, "-c", "beta")
    wait_until(lambda: not list_files_with_marker(alpha.nodes[0]), 30)
    paths = list_files_with_marker(alpha.nodes[0])
    return not paths, f"files with the redacted body: {paths}"


run_case(run_scenario, EXPECTED)
