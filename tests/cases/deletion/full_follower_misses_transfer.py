"""A follower without room must follow a transfer that its leader has read while the follower was stopped.

Promise: AUTH-10, OPS-9. No node of the member has room, and the former station is shut down after the transfer. The
control keeps the follower running.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    post_filler,
    run_cli,
    run_comparison_case,
    run_json,
    start_servers,
    stop_servers,
    transfer_realm,
    wait_for_head,
    wait_until,
)

MARKER = "POSTED-BY-MISTAKE"
TIMEOUT_SECONDS = 45


def run_scenario():
    (station,), (next_station,) = create_organization("alpha"), create_organization("gamma")
    nodes = create_organization("beta", 3)
    realm = create_realm("project", "alpha", "beta", "gamma")
    event_id = run_json("post", realm, MARKER, "-c", "gamma")["event_id"]
    wait_for_head(realm, station, *nodes)
    post_filler(create_realm("own", "beta"), "beta", 17 << 20)
    stop_servers(nodes)
    for node in nodes:
        node.write_configuration('[storage]\ndisk_budget = "16 MiB"\n')
    start_servers(nodes)
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    if not IS_CONTROL:
        follower.stop_server()
    transfer_realm(realm, next_station, "alpha")
    run_cli("message", "redact", realm, event_id, "-c", "gamma")
    is_erased = lambda node: not find_files_with(node.data_directory / "mirror", MARKER)
    wait_until(lambda: all(is_erased(node) for node in nodes if node.is_running()), 90, "the erasure", 1)
    station.stop_server()
    if not IS_CONTROL:
        follower.start_server()
        follower.wait_until_ready()
    actual = {"is_erased": wait_until(lambda: is_erased(follower), TIMEOUT_SECONDS, interval_seconds=1)}
    options = ["-c", "beta", "--endpoint", follower.url, "--retry-timeout", "15s"]
    actual["post_error"] = run_cli("post", realm, "text", *options, check=False).stderr.strip()
    return {"is_erased": True, "post_error": ""}, actual


run_comparison_case(run_scenario)
