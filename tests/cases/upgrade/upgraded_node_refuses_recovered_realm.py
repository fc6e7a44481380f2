"""During a rolling upgrade, each upgraded node refuses every realm that has a generation.

Alpha has recovered once, and then upgraded. Beta upgrades two of its three nodes. They must store the generation
before they serve the realm, and cannot while a sibling runs 0.3.0. The control only rotates alpha's key.
"""

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
)

EXPECTED = "both upgraded nodes serve the realm, and a post succeeds while the third node is stopped for its upgrade"


def run_scenario():
    alpha, beta = Organization("alpha", binary=BINARY_0_3_0), Organization("beta", 3, binary=BINARY_0_3_0)
    realm = create_realm("project", "alpha")
    if IS_CONTROL:
        alpha.rotate_station_key()
    else:
        alpha.nodes[0].run_command("station", "backup", "station.backup")
        run_cli("post", realm, "lost", "-c", "alpha")
        alpha.restore_backup("station.backup")
        alpha.nodes[0].run_command("station", "recover", alpha.certify_key())
    alpha.nodes[0].binary = BINARY
    alpha.nodes[0].restart_server()
    run_cli("invite", beta.person_reference, realm, "-c", "alpha")
    retry_cli("post", realm, "before the upgrade", "-c", "beta", binary=BINARY_0_3_0)
    for node in beta.nodes[:2]:
        node.stop_server()
        node.binary = BINARY
        node.start_server()
        node.wait_until_ready()
    client_options = dict(binary=BINARY_0_3_0, check=False)
    pages = [
        run_cli("events", realm, "-c", "beta", "--endpoint", node.url, "--retry-timeout", "10s", **client_options)
        for node in beta.nodes[:2]
    ]
    beta.nodes[2].stop_server()
    post = run_cli("post", realm, "during the upgrade", "-c", "beta", **client_options)
    actual = f"reads exited with statuses {[page.returncode for page in pages]}; the post exited with {summarize_result(post)}"
    return not any(result.returncode for result in [*pages, post]), actual


run_case(run_scenario, EXPECTED)
