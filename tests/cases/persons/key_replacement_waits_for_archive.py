"""`replace-key` must revoke the stolen keys while the archive that holds the server's state is absent.

Promise: ACC-16. Once the archive is back, a repetition must keep the person. The control leaves the archive in place.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    enable_archive,
    find_files_with,
    post_filler,
    run_cli,
    run_comparison_case,
    wait_until,
)
from harness.scenarios.reports_support import AccessServer, Provider, build_claims

MARKER = "RELEASED-BODY"


def run_scenario():
    provider, alpha = Provider(), Organization("alpha")
    provider.claims = build_claims("dana")
    archive, (node,) = enable_archive(alpha.nodes, "32 MiB"), alpha.nodes
    server = AccessServer(alpha, provider.build_table())
    server.start_server()
    person, _ = server.log_in("device.json")
    server.stop_server()
    realm = create_realm("filler", "alpha")
    run_cli("post", realm, MARKER, "-c", "alpha")

    def is_state_released():
        post_filler(realm, "alpha", 2 << 20)
        return not find_files_with(node.data_directory, MARKER)

    wait_until(is_state_released, 120, "the release of the state realm's commits")
    node.stop_server()
    absent_archive = archive if IS_CONTROL else archive.rename("unmounted")
    archive.mkdir(exist_ok=True)
    node.restart_server()
    run_cli("realm", "list", "--credential", "device.json")
    options = ["--stolen-since", "0s"]
    result = server.run_command("replace-key", *options, check=False, timeout=300)
    listing = run_cli("realm", "list", "--credential", "device.json", check=False)
    if not IS_CONTROL:
        absent_archive.replace(archive)
        server.run_command("replace-key", *options)
    server.start_server()
    expected = {"is_complete": IS_CONTROL, "is_revoked": True, "person": person}
    actual = {"is_complete": result.returncode == 0, "is_revoked": "revoked" in listing.stderr}
    return expected, actual | {"person": server.log_in()[0]}


run_comparison_case(run_scenario)
