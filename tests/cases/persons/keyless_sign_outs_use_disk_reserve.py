"""Ending a session that has no key stores nothing at a full station, whose reserve is for revocations and erasures.

Promise: CORE-11. Trigger: one account signs in and out 20 times. In the control it only signs in.
"""

from harness import IS_CONTROL, Organization, run_case, run_cli, wait_until
from harness.scenarios.access_support import post_console_json
from harness.scenarios.reports_support import Browser, send_request, start_mcp_server

SESSION_COUNT = 20


def run_scenario():
    alpha = Organization("alpha")
    (node,), (server, circle) = alpha.nodes, start_mcp_server(alpha)
    node.stop_server()
    node.write_configuration(f"[storage]\nreserved_disk_bytes = {1 << 50}\n")
    node.start_server()
    try_post = lambda: run_cli("--json", "post", circle, "text", "--retry-timeout", "1s", check=False).stderr
    wait_until(lambda: "storage_unavailable" in try_post(), 60, "the station refuses content")
    count_commits = lambda: send_request("GET", f"{node.url}/v1/control/head").parse_json()["commit_number"]
    initial_count = count_commits()
    for _ in range(SESSION_COUNT):
        browser = Browser()
        browser.open_page(f"{server.url}/sign-in")
        if not IS_CONTROL:
            assert post_console_json(browser, server, "/access/sign-out").status < 300
    commit_count = count_commits() - initial_count
    return commit_count < SESSION_COUNT, f"the control realm has {commit_count} more commits"


run_case(run_scenario, "the sessions do not cause a commit each")
